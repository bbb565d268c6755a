# The held-out warehouse at 7fc25396

`benchmarks/held_out/claims.py --gb 2 --seed 3`, on 16 nodes of 256 MiB in memory-backed storage, on 32 EPYC cores that ran nothing else. The two builds ran alternately, against DuckDB 2.0.1. Nobody who tuned had seen this workload. Every answer was right.

| in the order of the runs | 2668466f | 7fc25396 | aim |
|---|---|---|---|
| queries' CPU over DuckDB's | 1.84, 2.03, 2.07 | 1.13, 1.21, 1.19 | 0.8 |
| their core-seconds | 33.1, 40.7, 41.3 | 22.1, 21.6, 22.3 | |
| the worst query | 5.3, 8.9, 9.6 | 2.1, 2.2, 2.0 | 3 |
| MB a query | 35.4, 37.7, 37.7 | 28.8, 28.8, 28.8 | 12 |
| the night over DuckDB's | 2.83, 2.37, 2.37 | 1.82, 1.92, 1.94 | 1.2 |
| its core-seconds | 87.3, 83.5, 83.5 | 69.3, 63.9, 63.6 | |
| the load's core-seconds | 109, 98, 94 | 90, 92, 88 | |

Only the aim for the worst query is met. The night's `UPDATE` takes 49 to 56 times DuckDB's CPU, and its `MERGE` about six times.

**The night's ratio was 1.13 to 1.24 at a812e062** ([2962](2962-timings-of-a812e062.md)). That was another day, and its core-seconds were not kept, so we cannot tell whether we have become slower or DuckDB's figure differed. The two builds should be timed side by side.

## The help desk

`helpdesk.py --gb 6 --seed 3 --rates 1000:200,4000:400 --seconds 20`, by the same method. All checked answers were right.

| | 2668466f | 7fc25396 |
|---|---|---|
| 1,000 joins and 200 commits a second, which both serve: the joins' slowest 1%, ms | 150, 160, 124 | 69, 56, 63 |
| 4,000 and 400 asked for: joins reached | 1,647, 1,650, 1,578 | 2,570, 2,857, 2,460 |
| their slowest 1%, s | 28.5, 28.7, 31.1 | 9.6, 7.6, 11.2 |
| that of the commits, ms | 60, 70, 72 | **90, 72, 84** |
| requests that timed out | 0, 0, 579 | none |

In the overload the new build uses 27.5 cores instead of 20, and its median commit takes twice as long.
