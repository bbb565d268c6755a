# Deleting rows from files that never change

**Problem.** Of two transactions that change one row the second must fail, and two that change neighbours must not. Meanwhile
compactions and splits rewrite the segments under both. No step may need memory in proportion to the rows that change.

## Options (only the last was built; the others were reasoned about)

| Option | Why not |
|---|---|
| Rewrite the segment | One row costs up to 64 MB on three nodes, and neighbours conflict. |
| Bitmaps of positions, inside the catalog | It could check conflicts exactly, but a large DELETE would pass through Raft and stay in every follower's memory. |
| Bitmaps of positions in files, remapped at commit | The design's plan. It needs remapping in both directions, through chains of compactions and splits. Letting the compaction lose instead starves it on the very tables that need it. |
| **Permanent row ids** | Chosen. A deletion commutes with every rewrite, so there is nothing to remap. |

A row's id is the intent that wrote it and its number in that write. A loaded segment stores none, since they follow one another;
a compacted one stores two more columns. A deletion vector is one more kind of segment, so copying, moving, repairing and
collecting it needed no new code. A scan turns the vectors that overlap a segment into a bit for each row, and caches that.

**Conflicts.** The catalog logs the vectors of every version above the horizon. If none since the snapshot overlaps ours in ids
and hashes, the commit goes through; if one starts or ends on the same row, it fails. That settles single rows with no extra
message. Otherwise the coordinator compares the files and tries again, so a long UPDATE can be overtaken again and again.

**What we got wrong.** The first vectors were 64-bit words of a bitmap. But a split must divide a vector as it divides rows, on
each holder alone, and a word does not say where its rows go. Each entry now has its row's key hash, which does not compress.

## Measured

One run on 4 nodes of 128 MiB, with 20 million rows of four columns (81 MB), on an overloaded machine. Times are CPU, summed
over the nodes; those of scans are medians of 15.

| | |
|---|---|
| `sum` of a column | 124 ms |
| DELETE of every tenth row | 475 ms, and 8.9 bytes for each deleted row |
| the same `sum` after it | 337 ms the first time, then 159 ms |
| UPDATE of one row, by its key | 17 ms |
| UPDATE of the key of all 18 million rows | 13.7 s; no node's resident memory passed 78 MiB |
