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

## The changes

1. **A merge copies pages** (`storage/src/scan/join.rs`). A merge ends a row group at each write of 1,024 rows, so it decoded such segments only to encode the same groups again. It now reads their pages, checks them, and adds the two columns of ids.
   It takes the old way if any row is deleted, a group is small, the result would not fit one segment, the table is clustered or replicated, or a segment is older than a column or its type.
2. **A file's sender wakes the I/O thread once for each window,** and not for each 32 KiB. Its receiver writes its own acknowledgments. The threads for sockets and calls had 48% of the samples of a compaction, and their largest part was switches between threads.

## An UPDATE still costs what its rows cost

**The aim of a fifth was missed, and no new design was built.** The profile agrees with [3063](3063-a-fifth-of-an-update-is-out-of-reach.md): a third to a half is the three copies of the new segment, and no function of ours has 8%.
Copying the untouched chunks of a half-updated segment would send twice the bytes, so the statement would get no cheaper. It would spare the later compaction, but one commit would then be both a compaction and a write, and would conflict with every other compaction of the shard.
Only segments of changed columns can reach a fifth.
