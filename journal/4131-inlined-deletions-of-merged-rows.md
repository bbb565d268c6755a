# Inlined deletions must not slow the scans of merged segments

**The problem.** A merged segment stores its rows' ids. While an inlined deletion lay within a row group's bounds, every scan decoded both columns of ids and tested each row.
That lasted 20 seconds, and with [long commits](4130-long-commits-on-wide-clusters.md) it lasts minutes. We found it by measuring readers after the writers' gain was in.

Core-milliseconds of all nodes for each query, on four nodes with 2 million merged rows of three numbers, of which one in 7,001 is updated. Each run has its own clean figure, since the machine was crowded.

| | clean, then deletions in vectors | clean, then inlined | clean, then inlined with the cache |
|---|---|---|---|
| `count(*)` | 6.1, 7.0 | 6.3, 16.2 | 4.8, 5.0 |
| `sum(v)` | 8.4, 9.4 | 7.4, 18.1 | 6.1, 7.0 |
| a colocated join | 25.9, 29.2 | 27.8, 40.5 | 23.1, 24.7 |
| `GROUP BY` | 17.1, 18.2 | 14.7, 31.7 | 12.5, 15.5 |
| a lookup of 1% of the rows | 6.3, 5.4 | 6.8, 14.2 | 4.0, 6.5 |

**The choice.** A scan that has tested a whole group notes the positions that it dropped, under the file, the group, and a 128-bit digest of the deleted ids within the group's bounds. Those ids decide the answer, so no version is in the key,
and a commit elsewhere in the table leaves the entry valid. Under a stream of deletions a miss costs the digest and no further read. The cache has a 128th of the pool.

A bit for each row of a segment, as vectors have, was not built. Any commit within the segment would make it out of date, and a selective scan would then read all of its ids.

**A wrong guess.** The first version left lookups alone, as touching few rows. One of 1% of the rows still took 12.4 ms against 5.9, since it decoded a page of ids for every group. A lookup with 16 rows or more in each group now shares the cache.
