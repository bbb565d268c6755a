# What a load pays for

## The problem

Sixteen COPYs of 17 GB into 400 nodes were last measured at about 1,700 core-seconds, on 2668466f. The aim is 620 with compaction.
We ran that load on 5e4a89fa at its full size, in memory-backed storage, once: **580 core-seconds in 31 s, and 763 half a minute later,** when 21,000 of its 98,000 segments were left. So [packs](2664-packs.md) had gained more than their model showed.

| Share of the nodes' samples in that run | |
|---|---|
| zstd, which compresses each row four times: for another attempt, for the wire, for its segment and for the merge | 15% |
| The rest of routing, statistics, encoding and merging | 43% |
| The threads for sockets and for other nodes' calls, with the copies of the catalog and of files | 23% |
| Parsing | 10% |
| The voters' state | 9% |

No function had more than 5%.

## Gathering was not built

[2664](2664-packs.md) left it as the other rival. We went through three forms, by reading and arithmetic.

| | |
|---|---|
| Concurrent COPYs fill one segment | Nodes of 128 MiB admit four COPYs at a time, so the segments would fall by four at most, and would still be merged. Each COPY commits alone, so every reader would have to know which rows of a segment count |
| A COPY writes large segments of any keys, and one job spreads them later | Every row is encoded and copied twice, as now. Until that job ends, each node would read all rows to find its own |
| One file for all of a node's shards | Their replicas differ |

What is left is to make each segment and each frame cheaper.

## The changes

1. **A client's rows are gathered before they are sent.** The sender's buffer takes a third of its share instead of a tenth, until a frame has 128 KiB. On 400 nodes a frame had a dozen wide rows, and zstd built its tables for each.
2. **A small segment that is meant for a pack stays in memory** until it is appended, within 1 MiB for each node. Each of its three copies used to make, reopen and delete a file.
3. **A segment is written 120 KiB at a time.** Parquet's writer hands over 8 KiB, and each such write also asked the disk for its room.
4. **The dictionary allocates nothing for a string,** and compares its first 15 bytes as one number. A sample says beforehand whether the strings repeat: a column that did not used to fill half a dictionary first.
   The sample is of random rows, since keys that go round in a cycle do not repeat among the first thousand. A dictionary's page takes its bounds from the new entries alone.
5. Differences and bounds of numbers are computed with vectors, and rows that are all of one shard are not copied.

## The result

The machine's load was over 200, and both builds were incremental. The changes were built together, so no gain of a single one is known. Changes 1 and 2 do not touch these statements.

| Core-seconds on three nodes, old and new alternately | Before | After |
|---|---|---|
| `UPDATE` of one column of 38, in 500,000 rows | 3.10, 3.27, 3.56 | 2.79, 2.85, 2.78 |
| `CREATE TABLE AS` of 250,000 such rows, by a text key | 2.96, 2.71, 2.64 | 2.39, 2.55, 3.03 |
| `INSERT .. SELECT` of four million rows of 13 integers | 1.72, 1.50, 1.67 | 1.43, 1.35, 1.39 |

Larkspur into 100 nodes on four cores took 65, 70 and 79 core-seconds before, and 53, 58 and 66 after, for 2.2 GB in alternate runs. With 4.25 GB cut into more COPYs, and other tests on the same cores, it took 144 before, and 160 and 149 after.
**The load into 400 nodes has no figure after the changes.** Our one try shared the cores with eight compilers, and failed after 200 s because no majority of the voters answered.

The Night workload at 1 GB on four nodes met its aim before these changes, in one run: its three rebuilds took 0.7, 0.7 and 1.2 times DuckDB's CPU.

## What failed

- We searched CSV fields and doubled quotes eight bytes at a time. Their share of the parser's samples rose from 28% to 34%, so that was taken out.
- We expected the writer's changes to halve an `UPDATE`. Its profile is flatter than we thought, and a quarter of it is the kernel's, for three copies of 165 MB.

## An UPDATE still writes whole rows

Reusing the encoded bytes of the unchanged columns cannot reach a fifth of the CPU: reading them and storing three copies takes about 0.9 of 3.2 core-seconds by the profile, and with half of the rows changed it would copy twice the bytes.
Only a segment that stores the changed columns and the ids of its source rows can. It would commit beside an ordinary deletion vector, so conflicts and the log of changes stay as they are.
But compaction must then keep a deleted row that such a segment reads, a scan must join the two by id, and lookups, pruning, splits and inlined source rows each need a case. It was not built, and its cost to readers is not known.

## Open

- A merge uncompresses and compresses wide texts again, which is about a quarter of its samples. It could copy those pages.
- Rows that come from a shuffle are still stored in no order, and a row group still ends at 4 MiB.
