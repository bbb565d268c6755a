# The price of nodes and pairs

**Problem.** Four nodes answer the Larkspur mix for a quarter of the CPU that 400 take. Two prices that decide how many nodes talk were too low.

| | was priced at | measured |
|---|---|---|
| A node that takes part in a small query | 1 to 2 ms | 2.7 to 3.7 ms |
| A pair of nodes in a shuffle | 120 bytes, or 600 shuffled rows | 70 µs |

**Replica groups** ([1540](1540-replica-groups.md)) now take four times the rows. The cap of ten million rows for each thread stays, and so do the limits on memory and on shuffled bytes.
400 nodes were near that cap already, so this is mostly for clusters of 24 to 200.

**A pair** is priced ten times as high. A prototype gained 3 to 5% of the mix for 5% more bytes with factors from 10 to 50, and we took the lowest. Each node still has 16 pairs for free, so small clusters plan as before.
One plan of the snapshots changed: query 04 at 69 TB broadcasts 315 MB where it had made two shuffles among 400 nodes, of 377 MB.

**Result.** These are the queries that moved into a group, for Larkspur at 8 GB on 100 nodes of 128 MiB with reuse off. The later build also has [2722](2722-merges-in-colocated-joins.md), [2723](2723-join-tables-for-a-cold-cache.md) and [2725](2725-less-pco-on-the-wire.md).
Bytes and packets are the kernel's, and hardly vary. CPU times are from one run on a busy machine.

| query | CPU ms, before | after | MB, before | after | packets, before | after |
|---|---|---|---|---|---|---|
| 01 | 843 | 499 | 0.10 | 0.04 | 410 | 140 |
| 08 | 1,668 | 1,045 | 30.2 | 19.8 | 21,469 | 3,866 |
| 10 | 834 | 468 | 1.7 | 1.0 | 5,110 | 3,584 |
| 14 | 1,293 | 776 | 8.1 | 3.0 | 2,825 | 888 |
| 16 | 1,496 | 850 | 13.7 | 6.6 | 5,165 | 1,885 |
| 19 | 1,440 | 644 | 16.1 | 8.6 | 8,618 | 1,744 |

**What it costs.** On idle machines of their own, a query that now runs in a group has a third of the cores. By the rule's own measure that adds up to 60 ms on 100 nodes, where it was 15. No run on real machines has tested that.

**Considered.** No limit on rows where all nodes share one machine, since more nodes then bring no more cores. Plans would depend on the machine, and 400 nodes would gain little, as most of their queries are in groups already.

## The whole mix

Two clusters of 100 nodes with the same 8 GB were asked in turn, on four cores of a machine whose load was over 150. These are the three runs, in CPU ms for a query of the weighted mix. All answers were equal.

| | 2668466f | with 2722 to 2725 | MB, before | after |
|---|---|---|---|---|
| as 2668466f loads the rows | 499, 441, 481 | 340, 386, 361 | 3.38 to 3.59 | 2.56 |
| with the two largest tables in key order | 422, 416, 402 | 291, 320, 399 | 3.22 | 2.56 |

So the gain is about a fifth, and the worst pair of runs shows none. In the first row the older build's sample gave query 13 a worse plan, which accounts for about 25 ms.
Most of the gain comes from replica groups. **Expect much less on 400 nodes, which were not measured.** The price of pairs was not measured by itself. These figures include 2725, which was taken back.

On one node of four threads and 2 GB, five runs took 35 to 44 ms, against 34 to 40 for 2668466f. That looked like a cost of 7%. But the later build was compiled incrementally, and such a build without these changes took 36 to 42.
