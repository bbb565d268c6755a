# A drain is recorded apart from its member's state

## The problem

A member has one state. A join at its address overwrites `Draining` with `Superseded`, and a superseded member that returned was active ([858](858-a-drain-that-was-forgotten.md)).
Two more cases have the same cause. A member that was already `Drained` came back active in the same way. And `DRAIN NODE` of a member that was superseded at the time said that it had succeeded, and did nothing.

## The options

| Option | Against |
|---|---|
| Leave a draining member as it is when another joins at its address | Its copies would count, on a disk that has most likely been wiped |
| A new state, superseded while draining | A dozen places test for `Superseded`, and one that was missed would count those copies too |
| A field in `Member` | Stored structs are frozen |
| A new record in the feed | Every node would get and keep what only the state machine asks about |
| A row that only voters have | It is never erased. Like a join's token, it is a few bytes for each node that there has been |

We took the last, and built none of the others. The new `Command::Drain` writes the row, whatever state the member is in, and a superseded member that returns and has one is draining.
No old log has that command, so old logs replay as they did.

## Around an upgrade

`Command::Drain` needs cluster version 2. Draining a dead node is a way to reach that version, so a cluster at version 1 still takes the old `Step::Drain`, which writes no row.
For such drains, a join at version 2 writes the row when it supersedes a member that is draining or drained. A drain is thus forgotten only if its member is superseded while the cluster is still at version 1.

## Tests

`a_drain_outlasts_a_start_without_the_disk` on the state machine, and `a_draining_node_that_starts_once_without_its_disk_goes_on_draining` in [the simulation](../crates/simulation/src/lost_data.rs).
