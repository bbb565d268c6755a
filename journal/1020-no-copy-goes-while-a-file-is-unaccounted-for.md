# No copy goes while a file of its shard is unaccounted for

## The problem

[862](bugs/862-a-last-copy-that-seemed-absent.md) showed a drain that deleted a last copy, because the disk had said for a while that the file did not exist. We then went through all that deletes a file.

| Path | Safe? |
|---|---|
| The sweep is the only code that unlinks a segment. It takes files that no snapshot lists, and those of replicas that have been dropped. | Yes, given the next two ([1024](bugs/1024-the-sweep-overtook-other-upkeep.md)) |
| A compaction or a cut removes a listing. | Yes. It has read every row under its checksum, and has written the result to as many nodes. A split lists a lost file in parts, and its new shards inherit all stand-ins. |
| A stand-in is dropped, at the end of a drain, a move, a repair or an outage. | No, in the three ways below |
| `cluster drain` deletes a node's directory. | No. It took a `replaced` member with no replicas for gone, and `shardline.nodes` did not count such a member's stand-ins. This was found by reading. |

Each of these three was shown by a test in which the release gave a `Drop`:

1. No node is listed for a file, and the stand-in is draining. That is 862.
2. Only a lost node is listed for the file. The rule looked for an *empty* list of holders, so here even an ordinary move dropped a stand-in whose copy seemed absent.
3. A node that stays is listed, but its copy is damaged. It read only the files for which the leaving node was listed, and that one had just reported its own as missing.

## The options

| Option | For | Against |
|---|---|---|
| Look again after some minutes before believing "no such file" | A drain always ends | Any wait is a guess, and puts a clock into a safety argument |
| Keep the dropped replica's folder | A drain always ends | `drained` tells the operator to wipe the disk |
| Drop nothing while the nodes that stay lack a file | One rule, with no exception for drains | A lost table holds up a drain until it is repaired or dropped |
| The same, and read the whole shard on every release | Simplest | A stand-in that took a few writes during a restart would cost three reads of the shard, past the kernel's cache |

We took the third. None of the others was built, and no cost was measured. 862 had feared that one lost table would then stop every move of its shards. That guess was wrong: a move ends when the old replica
is *retired*, and only its deletion waits. Dropping the table is the operator's way to say that the rows may go, so there is no option to force a drain.

The nodes that stay now also read every file of which they have fewer than three copies. A file with three copies among them is still not read for the sake of a stand-in that answers and says that it has none.
If that stand-in ever had the file, one of the three was made later to replace its copy, and was checked on arrival.

## The catalog's side

The state machine checks the same rule, since a holder can report a loss between the last answer and the step. `Step::Drop` must replay as it always did, so the rule is in a new step, `Step::Release`, of cluster version 2.
A cluster that is still at version 1 sends `Drop` after the same checks on the nodes.

## Tests

[drains.rs](../crates/shards/src/tests/drains.rs), `a_drain_keeps_a_last_copy_that_is_absent_for_a_while` beside it, and `copies::a_drain_waits_for_a_last_copy_that_is_absent_and_hands_it_on_once_it_is_back` on real processes.
`a_drain_keeps_the_last_copy_while_it_cannot_be_read_and_lists_it_once_it_can` had asserted the bug in its middle step, and now asserts that nothing is dropped.
