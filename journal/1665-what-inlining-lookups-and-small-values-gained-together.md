# What inlining, lookups and small values gained together

The entries from 1300 to 1462 were mostly measured on a busy machine. This is d989894 against aee7741d on a quiet one of 32 cores, in turn, three runs each, with seed 23. No checked answer was wrong.

| | before | after | aim |
|---|---|---|---|
| Live, 11 GB, 30 s: joins a second | 307, 301, 321 | 992, 989, 986 | 1,000 |
| their slowest 1%, s | never sent | 0.46, 0.54, 0.86 | 0.25 |
| commits a second beside them | 14, 13, 14 | 171, 148, 107 | 200 |
| their slowest 1%, s | never sent | 5.5, 8.8, 14.7 | 1 |
| Transactions alone, 1 GB, a second | 42, 37, 38 | 864, 850, 797 | 1,000 |
| TPC-DS at scale factor 3 on 8 nodes: CPU against DuckDB's | 2.06, 2.19, 2.10 | 1.23, 1.31, 1.23 | 1 |
| Larkspur on 400 nodes, 6 GB: core-seconds | 4.07, 4.24, 3.82 | 3.16, 3.65, 3.68 | |

The last row was measured straight after the load, so upkeep is in it, and its gain is about the size of its noise. We had expected the cheaper stage to show there.
That it hardly did led to [replica groups](1540-replica-groups.md). The commits' waits led to 1580.
