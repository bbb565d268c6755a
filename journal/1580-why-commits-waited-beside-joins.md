# Why commits waited for seconds beside the joins

**The problem.** In `shardline bench --workload live` on 16 nodes with 11 GB, 990 joins a second left room for only 61 to 171 of the 200 commits. Their slowest 1% waited 5 to 21 s,
about ten times as long as that of the joins.

**The cause** was the queue of admission tickets. When the cores are full, up to 500 joins wait there for 64 short tickets. A join waits once. A transaction waited for each UPDATE and DELETE, so three times,
and again after each conflict. With 100 connections and 0.35 s for each wait, that allows 95 commits a second, which is what was measured. All beyond that waited for a connection.

**Wrong guesses.** Conflicts on hot rows were an effect: the longer a transaction lasts, the more it meets. They fell from 0.23 to 0.33 retries for each transaction to 0.04 to 0.07, with no change of their own.
Flushes were 1 to 2% of the CPU.

| option | verdict |
|---|---|
| A transaction keeps its ticket | An idle one would hold it for ever |
| The leader serves writers first | It needs no new limit, but each statement still pays a call, and waits behind tickets that a silent node holds up. Not built |
| More short tickets | It moves the same queue into the nodes' threads |
| **Small writes get point plans, and each node runs a few point plans on credit** | Chosen. A point plan has budgets of rows and bytes, so it needs next to none of the memory that tickets guard. One that lasts a second makes a claim, like any loan |

A point plan may write because inlined rows come to the coordinator anyway. It must never make a file, since its rows are not with their owners. So beyond the limit it is given up, as when a fetch finds too much.
A call now carries only the transaction's own rows that lie in its shards. Before, every node got all of them, with the table's definition.

| 1,000 joins and 200 commits asked for; quiet machine, three runs each | before, 30 s | after, 75 s |
|---|---|---|
| commits a second | 100, 86, 61 | 201, 199, 199 |
| their median, s | 8.1, 10.2, 13.5 | 0.14, 0.19, 0.18 |
| their slowest 1%, s | 15.3, 16.9, 21.0 | 0.62, **3.06**, 0.65 |
| joins a second | 994, 991, 983 | **741, 743, 764** |
| their slowest 1%, s | 1.6, 1.2, 3.8 | **27, 27, 24** |
| all CPU and bytes, for each join | 26 to 28 ms, 20 to 22 KB | **35 to 37 ms, 47 to 56 KB** |

So commits now get through a standing overload, and **the joins of that build were worse**. It had all of journals 1580 to 1583, and also the first adviser of derived tables, which built and refreshed large rollups for the dashboards
(journal 1523 mended that afterwards). Twice as many commits take their share too. Each run began with cold caches, on the directory that the last one left. [1581](1581-a-flat-profile.md) has runs without the rollups.

Transactions alone were measured once on that build, for 15 s from cold and with those rollups in place: 726 a second, at 30 ms and 91 KB, with 0.46 retries. That is worse than the 800 to 860 before, and the aim of 1,000 is missed.

**With the mended adviser**, there was time for one run of each, at 5 GB and from cold. Other work shared the 32 cores and the disk, at a load of 30 to 70.

| | before | after |
|---|---|---|
| 1,000 joins and 200 commits for 40 s: reached | all | all |
| slowest 1% of joins and of commits, s | 0.074, 0.14 | **1.57, 0.55** |
| for each join | 18.7 ms, 38 KB | 16.7 ms, 35 KB |
| 1,000 transactions alone for 12 s: reached | 346, on 8.4 cores | 424, on 8.7 cores |
| for each transaction | 24.2 ms, 86 KB | 20.6 ms, 78 KB |

So the CPU fell by 11 and 15%. **The longer tail is not explained.** It may be a stall of the shared machine, or the adviser, or one of these changes. It needs quiet runs, with `shardline.reuse` on and off.
