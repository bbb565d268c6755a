# Scans of files

**The problem.** Hundreds of nodes must agree on who reads what, without a message and without the coordinator opening every file. And a query in place should cost no more CPU than DuckDB's.

## Splits

| Option for Parquet | Why not |
|---|---|
| Read all footers, and list row groups | One request for each file before the first row, on one node |
| One range of bytes for each node | A filter on dates would leave all work to a few nodes |
| Splits of a fixed size, in turn | Files with one row group and four splits each put all rows on one of four nodes |
| **Splits of the size of a sampled row group, in turn** | A file with one row group is read by one thread |

A split is a run of row groups by their numbers, so a footer's offsets cannot make a group fall in two splits or in none.

| Option for CSV | Gain | Price |
|---|---|---|
| One node for each file | Simple | One large file uses one node |
| Guess the first line end after an offset | Each byte is fetched once | A line end within quotes gives wrong rows, unless a second round proves the guesses. Line numbers are unknown |
| **Each reader cuts the whole file, and converts every n-th block** | Exactly the client's rows and line numbers | Each fetches all of it, so there are at most eight |

Only the choices in bold were built.

## CPU

TPC-H at scale 1, on DuckDB's own Snappy files, with one node and DuckDB on four threads each. Each query ran three times in turn with DuckDB's, and its median CPU counts. All answers were compared.

| Step | Our CPU over DuckDB's, as a geometric mean | Sum in seconds: ours, DuckDB's | Worst query |
|---|---|---|---|
| flat columns, converted after the filter | 1.36 | 9.7, 6.8 | 17: 4.2 |
| decimals in 64 bits and dictionaries within the scan; dates checked without a copy | 1.22 | 8.6, 6.7 | 17: 3.9 |
| those forms passed on to the operators, which had just learned them | 1.10 | 7.5, 6.6 | 17: 3.2 |
| changes elsewhere in the engine, above all runtime filters below aggregations | 0.99 | 7.2, 7.2 | 18: 1.5 |
| the same build on four nodes of one thread | 1.15 | 8.8, 6.8 | 18: 3.7 |

Files are not partitioned by any key, so several nodes must shuffle what colocated tables would not.

**The roofline.** Both engines must fetch and decompress the same pages. At first that was about a quarter of our time: Snappy 15%, and the copies and the zeroing around it 11%.

A condition runs on the entries of a small dictionary. Other columns are decoded for all rows, but checked and copied only for those that pass. The library's readers cannot be told to skip rows batch by batch,
and its row filters would decode a whole row group's predicate columns first.
