# The Night workload

**Problem.** Larkspur has dense integer keys, narrow rows and SQL written by hand. A warehouse with UUIDs, wide rows and generated SQL moved 70 times the bytes for each query, and no benchmark of ours showed it.

**What it is.** A parcel carrier: seven tables, 16 queries and seven writing statements. No fact table is distributed by the key that it is mostly joined on, as is usual where a tool chose the key.

**Decisions**

| Question | Options | Chosen |
|---|---|---|
| Where the night writes | Into the loaded tables, or into tables of its own | Its own, dropped at the end. A kept directory and DuckDB's file can then be used again, and the oracle need not retrace anything. |
| How a write is checked | All rows to the client, or a checksum | A checksum of the MD5 of every row as text. It needs only functions that both systems have, and 40 columns of millions of rows never reach the driver. |
| What a write costs | The statement alone, or with what follows | With our compaction, until the nodes are idle, and with DuckDB's checkpoint. Otherwise each system is rewarded for putting work off. |

**First figures.** 2668466f, 1 GB on four nodes of one thread, one run on a busy machine. All answers were right.

| | Our CPU, s | DuckDB's | Geometric mean of the ratios | MB moved |
|---|---|---|---|---|
| 16 queries | 20.1 | 13.4 | 1.27 | 186 |
| 7 statements | 25.1 | 126.5 | 0.55 | 155 |

The worst queries were percentiles (12.1 times) and ROLLUP with distinct counts (3.9). The worst statement was the UPDATE of one column in forty (6.0).
**The night's ratio flatters us.** DuckDB took 108 s for the MERGE, against our 8. Without that statement the sums are 17.1 and 18.8 s.
