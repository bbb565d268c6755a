# Rows that travel with their count

**Problem.** The proof that an exchange is complete already sends a count up the stage's tree and a total down. A broadcast of 250 brands took two more messages a node for the rows themselves, through another tree.
A gather of one row a node took one more, and a shuffle of ten rows a node took ten.

**Choice.** A sender whose last rows are few encodes them as one frame, whatever their receivers, and puts that into its count. The root merges the frames, routes their rows, and puts each receiver's beside its total
(`exchange/src/piggyback.rs`). The sender decides from its true rows, so no estimate is involved, and senders of one exchange may decide differently.

| a sender piggybacks if | because |
|---|---|
| the frame's bytes, times the further hops, are under 330 for each message saved, or 160 in a shuffle | 160 is a message's packets, and the rest its CPU time at the planner's price |
| the frame is under 8 KiB, and all senders' together under 256 KiB | they all cross the root's link |
| all running attempts together stay under 4 MiB | these rows are sent without credit |
| the exchange has no hot keys, no NULLs that stay, and drops no row | the root cannot tell where a row came from |

A merged broadcast of over 32 KiB goes on through the relays' tree, whose fan-out is 4 and not 20. The tree of a stage now reaches 1,056 nodes in two hops instead of 272, since each hop carries these rows again.

The proof is unchanged. Piggybacked rows are counted by their senders, the root checks that count against the frames, and receivers still end only on their totals.

| messages a node, 400 nodes, 2.9 GB, single runs | before | after, with [1360](1360-a-stage-in-two-messages.md) |
|---|---|---|
| query 04: three stages, two broadcasts | 24 to 30 | 12 to 15 |
| query 06 | 8 to 14 | 6 to 9 |
| query 07: a shuffle that is too large for this | 19 to 24 | 20 to 22 |
| all 22 at 6 GB, geometric mean, three runs on a quiet machine | 18.7 | 16.2 |

The cluster's own count of bytes rose by 4%, since rows cross two links, and it leaves out the headers that were saved. The kernel's count rose by 3% on fresh connections and fell by 2% on warm ones.

**What failed.** Shuffles at first had 330 too, and the figures above are from then. On eight nodes query 07's one shuffle, of 2.6 KB a sender, crossed two links, and `tests/bytes.rs` caught 45% more bytes.

**Wrong guess.** That this would halve the mix's messages. Most of them are shuffles from 400 nodes to 8 or 32, at a few kilobytes a sender, which is too much for one root.

**Not built.** Inner nodes could merge partial aggregates, so that larger gathers fit. That is work on rows in a task that runs on the I/O thread. The planner also still prices these exchanges as if each pair cost a message.
