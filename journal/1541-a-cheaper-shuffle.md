# A cheaper shuffle and broadcast

**Problem.** With the rows of 69 GB on 400 nodes, query 08 shuffled 58 million rows for 22.5 core-seconds in its exchange alone, which is 390 ns a row. Decoding a broadcast took 27 ns a row on every node.
Figures are operators' own CPU times on the busy machine of [1540](1540-replica-groups.md), so differences under a fifth mean nothing.

**Roofline.** Hashing and partitioning a row take about 4 ns, each of three columns 2 more to move and pack, and a radix sort 6. With decoding that is about 20 ns a row. A broadcast of three narrow columns could be decoded in 3.

| change | why |
|---|---|
| Up to 31 small frames follow the order and the methods that were chosen for one before them | A frame of 300 rows spent most of its time on logarithms and on sorting samples, to reach the same choice as its neighbours |
| The radix sort sizes its digits by the rows, and serves small frames too | Below 256 rows it compared |
| Integers, dates and codes are decoded in 32 bits. Unary gaps come from the positions of set bits, by vectors | All went through 64 bits, and the gaps one by one |
| A hash's shard is guessed from its value, and the guess is checked | It was a binary search of 1,600 starts for each row |
| A pair's frames wait for each other, up to 32 KiB, while the sender has more to come | Each small frame had its own ask, grant and write |
| A buffer's narrow columns are scattered into order once | Each frame picked its rows from all over the buffer, a cache line for each value |

| | before, on 400 nodes | the first four changes, on 200 | and the fifth, with picking from joined columns | and scattering |
|---|---|---|---|---|
| query 03's broadcast, ns a row | 27 | 18 | 20 | 17 |
| query 14's, ns a row | 29 | 6 | 8 | 6 |
| query 08's shuffle, ns a row | 390 | 147 | 138 | 92 |
| its messages, thousands | not measured cleanly | 163 | 125 | 123 |

The second column has half the receivers and twice the rows on each sender, so part of its gain on the shuffle is from larger frames. The first four changes were not timed apart.
We end at about five times the roofline. The bytes held: 249 MB for that shuffle, against 257.

**What failed.** Joining each column and picking from it by vectors (in e24a4696) gained nothing that we could see. The time was in the misses of the cache, and not in the instructions.

**What is left.** A pair of over 5 KB still takes three messages, since all senders together may send a receiver only 1 MiB unasked. Skewed codes go through `pco`, which is probably most of query 03's decoding.

## The side that is built

A broadcast dimension often has more rows than a node's part of the fact, so the planner built on the fact, with its chains of equal keys. But a dimension's keys fill an array, which costs little more than probing it.
The choice of the side now knows that. Like the gain from a runtime filter, it does not enter the price, so it buys no broadcast. Queries 03, 12 and 14 had built on the fact on 400 nodes. Its gain was not timed by itself.
