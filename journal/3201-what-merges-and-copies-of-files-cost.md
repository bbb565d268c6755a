# What merges and the copies of files cost

## Did the night regress?

The held-out night read 1.2 times DuckDB's CPU at a812e062, and 1.8 to 1.9 later ([3007](3007-the-held-out-warehouse.md)). `benchmarks/writes.py` ran a812e062 and cfbf0406, with the admission of [3200](3200-loads-grow-with-the-cluster.md), in turn on 32 quiet EPYC cores, in memory-backed storage.
Of three runs each, some lines were lost, since the profiler wrote over them.

| core-seconds, compaction included | a812e062 | cfbf0406 |
|---|---|---|
| Night's seven statements, 1 GB on 16 nodes | 35.9, 33.7 | 31.6, 29.5 |
| An `UPDATE` of one column of 38, in half of a million rows | 4.3, 5.4, 4.9 | 5.0, 4.5 |
| the statement alone | 2.5, 3.3, 2.7 | 3.0, 2.6 |
| the same by `MERGE`, alone | 2.5, 3.3, 2.5 | 2.7, 2.4 |
| Night's load | 40.7, 39.7 | **49.6, 48.6** |
| Larkspur's load of 4 GB into 64 nodes | 99.3, 98.4 | **127.0, 117.4** |

**The writing statements did not regress here,** and the night takes an eighth less. So the held-out ratio probably moved with DuckDB's figure. That is not shown, since the held-out workload was not run.
**Loads did, by a fifth.** Most of that comes after the load has returned. It is the merge of [3020](3020-merges-at-the-end-of-a-parallel-load.md): the older build left fewer than 16 segments in a shard as they were, and its queries paid for that.

## The change

**A merge copies pages** (`storage/src/scan/join.rs`). A merge ends a row group at each write of 1,024 rows, so it decoded such segments only to encode the same groups again. It now reads their pages, checks them, and adds the two columns of ids.
It takes the old way if any row is deleted, a group is small, the result would not fit one segment, the table is clustered or replicated, or a segment is older than a column or its type.

| Merging 16 segments in each of 12 shards, 288,000 rows of 35 columns, on three nodes, in turn | before | after |
|---|---|---|
| core-seconds | 1.59, 2.62, 1.11 | 1.20, 0.93, 1.10 |
| of which outside the kernel | 1.01, 1.61, 0.57 | 0.62, 0.37, 0.52 |

The machine's load was over 200, both builds were incremental, and the later one had other changes too. In the calmest pair the gain is nil. **There is no figure from a quiet machine, and none for 400 nodes,** so twice DuckDB's CPU is not shown.
At 17 GB on 400 nodes, a segment of Larkspur's wide orders has about 600 rows by arithmetic, so those are still decoded.

## What failed

The threads for sockets and calls had 48% of the samples of a compaction, and their largest part was switches between threads. So a file's sender woke the I/O thread once for each window instead of each 32 KiB, and its receiver wrote its own acknowledgments ([the patch](rivals/3201-one-wake-for-a-window.patch)).
Six `UPDATE`s then made 3,300 to 6,300 switches each, where they had made 2,900 to 3,900, and took the same CPU. We did not find out why, or whether another change between the builds was the cause. It was taken out.

## An UPDATE still costs what its rows cost

**The aim of a fifth was missed, and no new design was built.** The profile agrees with [3063](3063-a-fifth-of-an-update-is-out-of-reach.md): a third to a half is the three copies of the new segment, and no function of ours has 8%.
Copying the untouched chunks of a half-updated segment would send twice the bytes, so the statement would get no cheaper. It would spare the later compaction, but one commit would then be both a compaction and a write, and would conflict with every other compaction of the shard.
Only segments of changed columns can reach a fifth.
