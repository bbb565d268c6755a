# Why copying chunks cannot bring an UPDATE to a fifth

**Problem.** An `UPDATE` of one column in half the rows takes 30 to 58 times DuckDB's CPU. The aim is a fifth of ours. **It was missed: an `UPDATE` and a `MERGE` cost what they did.**

A profile with call graphs, of a copy, an `UPDATE` and a `MERGE` of a table of 30 columns and 900,000 rows on 16 nodes:

| share of the samples | before | after |
|---|---|---|
| Drawing and encoding the sample of the statistics | 12.8 | 6.8 |
| Their sketches | 12.0 | 11.2 |
| Sending the samples up the tree | 5.5 | 5.6 |
| Sealing pages | 11.3 | 11.6 |
| The scan | 8.5 | 8.1 |
| The kernel, mostly for three copies of each file | 26 | 30 |

## Options

| | |
|---|---|
| Copy whole row groups byte for byte, replace the changed column, and delete the copies of the rows that were not updated | Not built. No reader would change, and those rows would keep their ids. But for half of the rows it stores twice the bytes. The kernel's share alone then comes to half of today's CPU, and compaction must rewrite both halves. It would pay only where nearly all rows change |
| The same, as a replacement of the old segment | Not built. The same bytes, and one commit would be both a compaction and a write |
| Store only the changed columns | Still the only way to a fifth ([2900](2900-what-a-load-pays-for.md)). Scans, compaction, splits, the log of changes and backups would all have to learn it |
| **One sample for a node's write** | Built. Each of its tasks and encoders drew a whole sample of its own. A row that a later one of its batch replaces is no longer encoded |
| **Keep dictionaries until they are pages** | Built (`storage/src/coded.rs`), for the writer and for the sketches |

| Core-seconds, best and worst, old and new in turn | before | after |
|---|---|---|
| A copy of that table, two runs | 4.62-5.20 | 3.95-4.50 |
| A copy of Night's parcels, four runs | 4.85-6.34 | 4.50-5.70 |
| Night's table of facts, four runs, with the gains of 3060 and 3061 | 11.5-12.9, and once 18.7 | 9.3-11.1 |
| The `UPDATE`, three runs | 2.30-3.05 | 2.16-3.26 |
| The `MERGE`, three runs | 1.51-2.54 | 1.70-2.45 |

In one run of the whole night, not in turn, the table of facts took 21.9 against 14.4 before, and the copy 6.0 against 4.5. That run sent 100 MB more, and so did the old build's run of 18.7. We did not find out what either repeated.

**Wrong guess.** [2705](2705-what-an-update-of-a-wide-row-costs.md) expected dictionaries to save a third. They saved too little to show. The columns that are cheap to keep coded were cheap to encode as well, and the cost is in the long texts that never repeat.
