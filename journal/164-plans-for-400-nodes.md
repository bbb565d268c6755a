# The dearest queries on 400 nodes

**Problem.** Entry 140 blamed wide broadcasts for queries 3 and 16. To look, we loaded all rows of Larkspur at 69 GB on 400 nodes of 128 MiB,
without the columns and the one table that these queries do not read. That takes a minute and 9 GB.

**The wrong guess** was that entry's. Both were *shuffles*, of 37 and of 173 million rows, and a broadcast was the cure. Forced to
broadcast, query 3 took half the CPU for the same bytes. Four things kept the planner from it, or from a good shuffle:

| Cause | Change |
|---|---|
| The root of a broadcast sorted one frame at a time. Eight frames that each span all keys cost three more bits a row, 400 times. | It sorts up to 12 MiB together, as far as memory allows, and then cuts frames. |
| A side's forms were compared by their bytes in large frames, but a shuffle to 256 nodes has small ones, pairs, a busiest node and CPU. So reducing it never seemed to pay. | They are compared by a shuffle's whole price, and the number of buckets follows from that too. |
| A semi join made a hash table of a million buckets on every node. | If only integer keys matter, it makes a bitmap, and the planner knows. |
| The small side of a wide shuffle opened 100,000 pairs of nodes for a few rows each. | Relays serve any shuffle, not only one to the shards. Receivers are tried in steps of two, not four. |

Bytes on loopback, and core-seconds. The machine was very busy: the same query's CPU varied by a third, so small differences mean nothing.
Answers were compared between the two versions, not with another engine.

| query | MB before | after | CPU before | after |
|---|---|---|---|---|
| 16 | 591 | **348** | 59 to 82 | **43 to 47** |
| 03 | 164 | **98** | 29 to 40 | **14 to 20** |
| 05 | 27 | 19 | 4.2 to 5.5 | 2.4 to 2.7 |
| 14 | 44 | 32 | 18 | 14 to 18 |
| 15 | 75 | 66 | 16 to 18 | 9 to 10 |
| 19 | 103 | 94 | 11 to 12 | 11 to 12 |
| 09 | 78 | 73 | 16 to 20 | 14 to 15 |
| 08 | 275 | 276 | 26 to 35 | 27 |
| 20 | 110 | 110 | 26 to 36 | 28 to 29 |

## What failed on the way
- With finer steps, query 16 went to 128 receivers instead of 256. A key of two columns was priced as skewed as the less skewed of them, 6%,
  and beside that one node the number of the others hardly mattered. Columns of different tables are now taken as independent.
- A shuffled row now costs ten times a row in an operator. At first the busiest node's rows did too, and `tests/bytes.rs` failed: on eight
  nodes query 22 moved 70 KB instead of 44, since a gather looked dear. Only the total counts now.
- At `2a9d9db` TPC-H 22 moved 195 KB instead of 171: it reduced orders *instead of* making them distinct. A semi or anti join's side is now made
  distinct after its reduction, which gives 169 KB. That also took query 16 from 371 MB to 348, and its busiest receiver from 1.1 million rows to 189,000.
  Of the table above, only queries 16, 03 and 08 were run again with this.

On 16 nodes, Larkspur now moves 0.451 MB, 14.8 times fewer than the best peer, and no query of TPC-H moves more than before.

## What is left
- Query 16 sends 1.1 million buckets of 4.8 bits to every node, which is three quarters of its bytes. Query 8 sends 58 million orders of 4.5 bytes, and the
  other side has too many keys to reduce them. We know no plan that is much better for either.
- The root now waits for all rows before it sends any, and a quarter of a tree's nodes send each frame four times. Neither was measured on slow links.
  Dealing the frames out over four trees would load all links evenly. It was not built.
