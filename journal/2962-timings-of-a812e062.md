# Timings of a812e062

a812e062 and 2668466f were timed alternately, three times each, on a quiet machine of 32 cores. Clusters were in memory-backed storage. Every answer was right.
The single runs were not kept, so these are their ranges. Both claims and helpdesk are [held out](../benchmarks/held_out): nobody who tuned had seen them.

| | 2668466f | a812e062 | aim |
|---|---|---|---|
| Larkspur's load of 17 GB into 400 nodes, s | 36 to 37 | 24 to 27 | |
| its queries' CPU over DuckDB's, by sums, after 70 s of rest | about 1.2 | 0.99 to 1.11 | 0.6 |
| the same as a geometric mean | | 1.65 to 1.90 | |
| a node's peak, MiB | 59 | 77 | 128 |
| bytes on loopback during the queries, MB | 333 | **494** | |
| claims at 2 GB on 16 nodes: queries' CPU over DuckDB's | 1.8 to 2.0 | 1.33 | 0.8 |
| its worst query | | 3.1 | 3 |
| its night | | 1.13 to 1.24 | 1.2 |
| MB a query | 37 | 31 | 12 |
| helpdesk at 3 GB, 2,000 joins and 400 commits a second for 20 s: slowest 1%, ms | 75, 104, 89 | 40, 33, 35 | |

The waits of Larkspur's queries did not change. The queries' own counts of bytes did not rise, so the added bytes on loopback are upkeep.
Both builds serve all of helpdesk's requests, so at this rate it does not show the collapse that it was written for.

## The independent test

The recorded check made 42,770 requests under 20 faults, and broke no promise. A drain behind a long snapshot took half of that run, and was not seen to end.
Flight, S3, dumps, hot shards, overloads and disk faults under long statements were not tried.
