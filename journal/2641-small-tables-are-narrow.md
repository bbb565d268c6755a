# Small tables are narrow

**Problem.** Every write ends a segment in each shard that it touches. A table of 20,000 rows was 1,200 files on 100 nodes, and every join with it needed a stage on all of them, to measure and broadcast a few hundred kilobytes.
5,000 tables of 50 rows kept a new node from being filled for minutes.

**Options.**

| | For | Against |
|---|---|---|
| A third `Distribution`, and a rewrite under a new id when the table has grown | Scans need no change | The rewrite fails concurrent writers with 40001 that no user asked for. It ends bookmarks and derived tables, which go by the id. A large COPY into an empty table must guess its size, or pass through one node. The validator must know the layout of the snapshot |
| Write to the shards, and gather small tables in the background | Writers need no change | The 1,200 files are still made and synced, and stay until the sweep |
| **Narrow segments:** a file of any keys, beside the table's other segments | The table stays hashed, so a scan of some shards is right at every moment. Spreading is a compaction, and keeps row ids | Scans by shards must filter the file. Deletion vectors of either sort can name rows of the other |

We built only the third. The first two fell on reading, not on measurement.

**How it works.**

- A narrow segment is stored as a replicated table's is: at the table's home hash, in the manifest that all nodes follow, and cached where it is read. So moves, splits, repair and the sweep needed no change.
- `Segment` is frozen, so the mark is an impossible value of `part_of`. Our first idea, that both hashes equal the home hash, is unsound: a table with a single key can have that hash.
- A write to a narrow table may *keep* a few megabytes, by the path that small commits already had, and the coordinator then writes one file. A write that passes the allowance goes to the shards with nothing written twice.
- Flushes of inlined rows make narrow segments too. Compaction merges them, or spreads them once the table is too large or has segments in the shards.
- A scan by shards takes the rows whose key hashes are in its ranges. The hashes of each file are cached, since the ranges differ between attempts.
- The planner gets two candidates: by shards, and `Source::Whole`, which is as good as replicated. The second is right for any table, so a wrong belief costs only time. Because the first remains, a colocated outer join still moves nothing.

**A wrong guess.** With the usual price for the scan by shards, `count(*)` of 15,000 rows still woke all 16 nodes: the model charges nothing for a node that takes part. That scan now pays for each node, and for the whole file on each.

**Where it is on.** On 16 nodes or more, and for a smaller cluster's tables from the 256th on. Below that the files are too few to matter, and a narrow table has a cost: a node must fetch a file before its first scan, which fails on a full disk.

**Figures,** from single runs on a busy machine, in memory-backed storage.

| | |
|---|---|
| 15,000 rows on 16 nodes, by COPY or CREATE TABLE AS | 3 files, where a segment in every shard makes 192 |
| 5,000 tables of 50 rows on 4 nodes | 26,476 files, of which the first 255 tables account for nearly half |
| A fifth node joins that cluster, on 4 cores | settled after 12.4 s and 22 core-seconds. Outside tests of the earlier build found a node not filled after 120 s |

Nothing was measured on 100 nodes, nor on Larkspur, so what joins gain or lose in CPU is not known.

**Left open.** A table that has spread, or that an earlier release wrote, is never gathered again. A narrow table with inlined rows is read by shards, since only the shards' replicas are fed those rows.
