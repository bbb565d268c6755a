# Where the time goes, with even groups

## The question

[3040](3040-where-the-time-goes.md) found the machines waiting. Replica groups now lie evenly on them ([3240](3240-replica-groups-lie-evenly.md)), and the leader places heavy queries ([3241](3241-tickets-by-replica-group.md)).
On one machine all nodes share the same cores, so neither can show there. Does the mix now hold 18,000 or 40,000 queries an hour, how long does the load take, and does the long statement end within 200 s under a death every 80 s?
Only a cluster like that of 3040 answers this: 48 machines of 2 cores with eight nodes each, and two more of the same size for the clients and DuckDB.

**The answer: the mix holds 24,000 an hour, where it held 12,000. It does not hold 30,000 or 40,000. The load takes 241 s with more tickets, and 368 without. The long statement still takes 245 s.**

## How it was measured

As in 3040, with its limits and its words for the shares: 69 GB, seed 11, nodes of 128 MiB and one thread. But there were 384 nodes on 96 cores, and other machines, at least 2 ms apart. The cluster was held for 26 minutes, or 44 core-hours. **Every figure is from one run, and the earlier ones are from another cluster.**

The first load, the queries and the long statement ran on cfbf0406 with 3240, 3241 and 3242. The second load ran on a new cluster of d9d4178a, which admits 32 loads at once and has none of those three. Both were incremental builds without a profile.
The mix began a quarter of a minute after the load, and compaction kept the leader's machine busy through its first three rates. Its arrivals were those of 3040, but it drew other queries for them.

## The table

| phase | took | in 3040 | limit | half done | 90% | last | computing | sending | disk | stolen | waiting | for what | why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Load, with few tickets | 368 s | 289 | 12 s | 189 s | 348 | 368 | 15% | 23 | 1 | 2 | **59** | tickets, and a leader whose machine was 5% idle | they waited for others |
| Load, with 32 tickets | **241 s** | | 12 s | 184 s | 226 | 241 | 14% | 24 | 1 | 3 | **58** | see the last table | small tables |
| The weighted query, alone | 222 ms | 246 | 16 ms | | | | 5 to 45 | 6 to 30 | 0 | 0 to 7 | **42 to 86** | round trips, the slowest machine | below |
| 01, its one stage | 266 ms | 471 | 24 | 121 ms | 188 | 225 | 45 | 6 | 0 | 0 | 49 | | 1.7 times the CPU for the same rows |
| 14, stage 2 | 307 ms | 260 | 21 | 49 | 89 | 163 | 20 | 9 | 0 | 1 | 71 | | the same, 1.6 |
| 15, stage 2 | 323 ms | 287 | 23 | 100 | 139 | 232 | 14 | 9 | 0 | 1 | 76 | | the same, 2.2 |
| 16, stage 2 | 759 ms | 926 | 34 | 359 | 511 | 647 | 23 | 16 | 0 | 2 | 59 | | the same, 1.7 |
| 19, its one stage | 372 ms | 285 | 25 | 121 | 188 | 358 | 13 | 9 | 0 | 2 | 77 | | the same, 1.7 |
| `CREATE TABLE AS`, with a kill every 80 s | **245 s** | 246 | 35 s | | | | 29 | 32 | 0 | 9 | 29 | 48 s were repeated | |
| step 1, in 4 waves | 114 s | 104 | | 70 s | 91 | 113 | | | | | | | a fault: 1.7 times the rows |
| step 2, in 4 waves | 68 s | 69 | | 45 s | 58 | 68 | | | | | | | the same node, with twice the rows |

The queries alone ran straight after the overload below, while some nodes were still avoided. So they used 150 nodes, where the mix had used exactly a third, 128. They gained little, and several got slower.

### Single requests

The plain mix without reuse or loads, 40 s at each rate in turn, and then 50 s at 40,000. Each cell is the median and the slowest 1% in seconds, with 3040's slowest 1% in brackets. The aims are 2, 8 and 16 s.

| an hour | short | medium | heavy | computing | sending | stolen | waiting | share of the wait in queues |
|---|---|---|---|---|---|---|---|---|
| 6,000 | 0.34, 1.6 (0.5) | 1.7, 2.3 (0.9) | 1.3, 1.6 (1.4) | 12% | 12 | 1 | 75 | 0% |
| 12,000 | 0.13, 0.8 (0.9) | 0.53, 2.5 (2.0) | 0.84, 1.9 (1.3) | 16 | 15 | 1 | 67 | 0 |
| 18,000 | 0.15, 1.6 (8.1) | 0.79, 3.5 (8.4) | 0.76, 2.7 (8.6) | 22 | 16 | 2 | 60 | 1 |
| 24,000 | 0.14, 1.3 (6.9) | 0.66, 1.8 (15) | 0.61, 2.2 (21) | 23 | 15 | 2 | 60 | 1 |
| 30,000 | 0.19, **2.7** (5.4) | 1.2, 3.8 (25) | 1.6, 3.9 (28) | 31 | 19 | 3 | 47 | 2 |
| 40,000 | 5.4, **14** | 10, **24** | 9.6, **25** | 37 | 21 | 4 | 37 | 70 |

The first rate had cold caches. One short query at 18,000 took 2.1 s. Up to 30,000, one attempt was given up for a supposed straggler, where 3040 had 28.

**The answers of the first five rates were not checked.** Their client ran out of memory while it compared them, beside DuckDB on a machine of 8 GiB. So those waits are from `shardline.history`, in which no query had failed.
At 40,000 the client's figures and the history's agree within 2%, and all 563 answers were DuckDB's. The long statement gave the count and the four sums that DuckDB gave in 3040. The first cluster's nodes logged no error. The second load was checked only by the counts of two tables.

### Dropping a large table

`DROP TABLE` of 55 GB in 3,072 segments took 0.18 s, and that of the large table of lines 0.20 s. Small commits beside them waited at most 0.15 s, against 0.12 before. No table had more than 4,400 segments, so this says nothing of 100,000.

## What stands in the way

| | now | in the way | the measurement |
|---|---|---|---|
| The mix | 24,000 an hour | Every query needs every machine, so the slowest sets the pace. Work does not move from a full machine to the replicas on idle ones | At 40,000 one machine was 1% idle, the median one 39% and the idlest 55%. For equal shares the first spent 57% of its time on rows and the last 26%; its host also withheld 13% |
| | | The 16 short tickets are all held then. Whether more would help is not known, with one machine full | Up to 55 short statements queued |
| A query alone | 14 times the limit | The CPU, as in 3040, and machines that take twice as long as the median | The last node ends at two to three times the median's time, with the same rows |
| The load | 20 times the limit | The small tables at its end, and probably the catalog, since each COPY commits a segment for every shard | 99.5% of the rows were in after about 135 s. Three machines spent 40% of their time on messages, and the median one 11%. The catalog listed 182,000 segments at one time. COPYs ran for 2,640 s and queued for 1,810, which is only half of the loaders' time; the rest was not explained |
| The long statement | 245 s, for an aim of 200 | A death costs all nodes their wave, and a node that is left out gives whole shards to few heirs. Busy nodes are still taken for slow at its start | The deaths repeated 8, 27 and 10 s, and two supposed stragglers 3. The tails from 90% to the last node were 22 and 10 s |

**Wrong guess.** That even groups would make a lone query much faster. Query 01, which is all computing, went from 471 to 266 ms, but the weighted query gained a tenth. The gain is under load.
