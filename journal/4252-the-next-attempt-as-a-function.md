# The next attempt as a function of the last

**Problem.** The retry loop had eleven arms whose order mattered. They talked through seven flags that four files set, and three of them asked whether the statement's input could be read again. Three bugs of one review were of that kind.

| Option | Verdict |
|---|---|
| Put the cause into `Error` | `Error` is sent between nodes, and the last release could not read a new field |
| Make it part of `Failover` | That is about nodes and time, and is made anew for each query of a statement. What a statement has given up outlives that |
| **A value, a cause and two pure functions** | Chosen |

`Cause::of` takes the error and the `Evidence`, and `Approach::after` gives what the next attempt may still use. The planner and the keeper of work say what they know in the result (`Setback::Flawed`), and no longer in a flag. The loop then does the same after every cause: it asks once whether the input can be read again, takes the current replicas, and tells whoever must know. Before, only the failure of a node brought later replicas.

The order of the causes has not gone. It cannot, since a full disk may be the group's, the neighbours' or the node's fault. But it is one `match` without I/O, with tests.

A single write with steps now starts again when its spill space is taken, by the loop that chains of writes already had. It pays for a mark in its transaction, so only writes whose steps read a table take that way.

**What is left.** `Error::is_unreachable` and the export's unfit decimal are still told by their text. Both cross the network, so a type for them needs a new cluster version on every path that makes them.
