# The held-out warehouse at 0.9

`benchmarks/held_out/claims.py --gb 2 --seed 5`, as in [3007](3007-the-held-out-warehouse.md), with a new seed. The two builds ran alternately on 32 EPYC cores that ran nothing else. Every answer was right.
d500657b has all of this release's work on speed.

| in the order of the runs | 2668466f | d500657b | aim |
|---|---|---|---|
| queries' CPU over DuckDB's | 1.92, 2.03, 1.95 | 1.05, 1.07, 1.07 | 0.8 |
| the worst query | 9.1, 9.7, 8.8 | 2.0, 2.0, 2.1 | 3 |
| MB a query | 37.7, 37.7, 37.7 | 29.3, 28.8, 28.8 | 12 |
| the night over DuckDB's | 1.18, 1.39, 1.44 | 0.89, 1.03, 1.10 | 1.2 |
| its core-seconds | 82.5, 76.5, 79.6 | 67.0, 68.1, 62.4 | |
| DuckDB's | 70.0, 55.0, 55.3 | 75.3, 66.2, 56.7 | |
| its `UPDATE`, in core-seconds | 15.7, 13.6, 15.6 | 13.4, 13.6, 11.7 | a fifth |
| the load's core-seconds | 94, 92, 98 | 84, 81, 86 | |

**The night's ratio says more of DuckDB's runs than of ours.** In 3007 it was 1.8 to 1.9, and we feared a regression. Our core-seconds were 64 to 69 then, and are 62 to 68 now.
DuckDB's were 33 to 38 then, and 55 to 75 now, for a reason that we do not know. So the aim of 1.2 was met on one day and missed on another. What is sure is a sixth less CPU than 2668466f takes.

The night's first `CREATE TABLE AS` moves 172 MB, where 2668466f moves 148.
