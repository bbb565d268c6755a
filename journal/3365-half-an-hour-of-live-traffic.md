# Half an hour of live traffic

## The question

Earlier runs of the live workloads lasted ten minutes at most, and in one of them the files and the slowest 1% grew throughout. Do 1,000 joins and 200 transactions a second hold for 30 minutes, through a death?

## Method

`benchmarks/held_out/helpdesk.py --gb 6 --seed 41 --rates 1000:200 --seconds 1800 --kill`, with the build of cfbf0406, on 16 nodes of 4 GiB with their files in memory-backed storage. It was one run.
The machine of 32 cores had 100 to 250 other runnable threads, over which the cluster and its clients had twenty times the weight. One node that no client used was killed after 15 minutes, and its replicas were made again five minutes later.
Its files count to the end, and its memory does not.

## Result

All 2,158,947 requests were answered, and the 2,962 answers that were compared with DuckDB's were right. Every confirmed transaction was there, whole.
The nodes took 15.6 cores. The slowest 1% of the joins waited 188 ms, and those of the transactions 57. The aims are 250 ms and 1 s.

| Minute | Slowest 1% of joins, s | Of transactions, s | Files | Their MiB | Resident MiB |
|---|---|---|---|---|---|
| 1 | 0.649 | 0.115 | 3826 | 6388 | 15942 |
| 2 | 0.273 | 0.068 | 5683 | 6474 | 17115 |
| 3 | 0.295 | 0.078 | 4900 | 6545 | 17984 |
| 4 | 0.229 | 0.057 | 5130 | 6621 | 18154 |
| 5 | 0.108 | 0.045 | 5688 | 6666 | 18459 |
| 6 | 0.133 | 0.047 | 5383 | 6679 | 18341 |
| 7 | 0.136 | 0.049 | 5911 | 6647 | 18707 |
| 8 | 0.170 | 0.057 | 5685 | 6653 | 18436 |
| 9 | 0.147 | 0.058 | 5463 | 6662 | 18608 |
| 10 | 0.135 | 0.047 | 5937 | 6690 | 18488 |
| 11 | 0.211 | 0.063 | 5424 | 6702 | 18705 |
| 12 | 0.220 | 0.059 | 5075 | 6711 | 18511 |
| 13 | 0.166 | 0.049 | 5630 | 6690 | 18908 |
| 14 | 0.112 | 0.048 | 5573 | 6703 | 18594 |
| 15 | 0.152 | 0.049 | 5653 | 6715 | 18905 |
| 16 | 0.096 | 0.043 | 6071 | 6737 | 17832 |
| 17 | 0.146 | 0.056 | 6293 | 6748 | 18077 |
| 18 | 0.105 | 0.043 | 6369 | 6756 | 17924 |
| 19 | 0.109 | 0.044 | 6359 | 6770 | 18080 |
| 20 | 0.147 | 0.050 | 6219 | 6717 | 17967 |
| 21 | 0.172 | 0.053 | 6568 | 7033 | 18328 |
| 22 | 0.151 | 0.048 | 6473 | 7011 | 18259 |
| 23 | 0.242 | 0.058 | 6556 | 7029 | 18543 |
| 24 | 0.188 | 0.048 | 6906 | 7043 | 18387 |
| 25 | 0.174 | 0.057 | 6880 | 7064 | 18471 |
| 26 | 0.177 | 0.057 | 6782 | 7013 | 18302 |
| 27 | 0.154 | 0.048 | 6637 | 7026 | 18568 |
| 28 | 0.119 | 0.046 | 6623 | 7033 | 18405 |
| 29 | 0.231 | 0.056 | 6635 | 7042 | 18655 |
| 30 | 0.182 | 0.054 | 6939 | 7062 | 18364 |

The death does not show in the waits. The first three minutes miss 250 ms, while the lookups build their indexes and the caches fill.
The files rise with the death, since stand-ins take copies, and again with the repair. Before and after that they vary by 5% from minute to minute: minutes 27 to 30 have 1.2% more than 21 to 24, and minutes 12 to 15 have 3% fewer than 5 to 8.

The run does not show the death of a client's own node or of the catalog's leader, or what real disks add.
