# What an UPDATE of a wide row costs

## The problem

An `UPDATE` of one column of 38, in half of a million rows, took 50 to 116 times DuckDB's CPU. The aim was a fifth of that. It was not reached.

All figures are core-seconds of three nodes of one thread, with three replicas in memory-backed storage, on a very busy machine. They leave out the commit. At 2668466f:

| | three runs |
|---|---|
| `UPDATE t SET x = x + 1 WHERE id % 2 = 0` | 3.6, 2.8, 3.2 |
| `INSERT INTO t SELECT` of the same rows | 3.0, 3.1, 3.7 |
| `DELETE` of the same rows | 0.10, 0.10, 0.12 |
| the same by `UPDATE .. FROM` | 5.8, 6.0, 5.8, of which the window took 2.5 |
| the same by `MERGE` | 6.8, 5.9, 5.8, of which the window took 2.6 |

**Our wrong guess** was that whole rows move. No byte of rows crossed an exchange in these plans, since the scan is on the shard's own node already.
A plain `UPDATE` costs what inserting its rows costs. Its scan takes 0.34. The rest is flat: sealing pages and filling their dictionaries 15%, copying 15%, bounds 5%, hashes and sketches 7%, and then allocation, checksums and the replicas.
So sending only row ids and new values, for the shard's node to put the row together, would save nothing here. It would help only where the table's rows are shuffled.

## The change

The largest single cost was the window that finds rows with several partners. It sorted all columns by the row's id.
A `row_number()` that has a partition and no order is now counted in the hash table of aggregation, and the rows pass as they come (`operators/src/window/numbering.rs`).
If the table is refused memory, the remaining rows are sorted. Each counted key joins them as one row that weighs its count, so no key has to be looked up in a table that may not grow.

| old and new alternately | before | after |
|---|---|---|
| `UPDATE .. FROM` | 7.3, 6.8, 6.8 | 3.6, 3.7, 3.0 |
| `MERGE` that updates | 5.8, 5.9, 5.4 | 3.4, 4.2, 3.3 |
| `MERGE` that may also insert | 5.8, 7.0, 6.3 | 4.9, 4.7, 3.4 |
| numbering a million rows by a unique key | 0.12, 0.11, 0.10 | 0.06, 0.06, 0.06 |
| the same by a text of four values | 0.19, 0.18, 0.13 | 0.05, 0.05, 0.03 |
| plain `UPDATE`, which has no window and so shows the noise | 3.1, 3.3, 4.1 | 2.9, 2.8, 2.9 |

**Cost.** One task of a node does the counting, where the sort used all of its threads. That was not measured on many threads.

## Other options, none of them built

| | |
|---|---|
| Drop the window where a key proves one partner | The source seldom has an enforced key, and this one has none |
| A table for each worker | It needs the rows dealt by their key first, which copies every column again |
| Keep dictionaries from the scan to the writer | The writer and the statistics flatten them, and then hash each string again. By the profile, this could save about a third |
| Store only the changed columns | The only one that can reach a fifth: the `DELETE` shows that finding and naming the rows takes 0.1. Scans, pruning, compaction, splits and the log of changes would all have to merge such patches |
