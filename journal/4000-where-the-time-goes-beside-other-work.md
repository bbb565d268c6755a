# Where the time goes beside other work

## The question

On 400 nodes, short joins waited ten times as long beside a long statement or a growth as alone, and nobody had sampled what for.
On one machine all nodes share the same cores and a link without a queue, so only separate machines can say whether they wait for a core, the network or the disk,
whether a full machine sheds work, and how a cluster recovers from the cut of a fifth of its machines.
The smallest cluster that answers this is that of the earlier runs: 50 machines of 2 cores, 6 more that join, and two for the clients and DuckDB.

The same cluster is needed again once the changes are in, since their control loops were tuned on a model that has no tunnels and no distance, and last for 0.9 and 0.10 in turn.

## Before

One run of 974fe068, which has the bug fixes of 0.10 and none of its work on speed: Larkspur at 69 GB, seed 41, on 400 nodes of 128 MiB and one thread, eight on each machine.
Fixed work took the machines 0.88 to 1.31 times the median. The shares and the limits are those of [3040](3040-where-the-time-goes.md). Every two seconds, each thread's time in the kernel's run queue was read too.
The clients ask 21 joins at random, each on a new connection, beside three small commits and one count of them a second, and a correction of 5,000 orders every 20 s.

| phase | took | limit | half, 90%, last | computing | sending | disk | stolen | waiting | for what |
|---|---|---|---|---|---|---|---|---|---|
| The load | 242 s | 12 s | 191, 234, 242 s | 13% | 22 | 1 | 4 | **59** | tickets and the catalog. The voters' machines were twice as busy as the median, and the leader gave up as too slow |
| 6,000 joins an hour | | | | 11 | 14 | 0 | 2 | 73 | requests |
| 24,000 | | | | 34 | 20 | 0 | 5 | 40 | one slow machine, 13% idle |
| 40,000 | | | | 39 | 25 | 0 | 6 | **29** | the same machine, 1% idle |
| 6,000 beside the long statements | 176 s | | | 32 | 32 | 0 | 9 | 26 | the run queue, below |

| Joins an hour | Beside | short: median, slowest 1% | medium | heavy | a small commit |
|---|---|---|---|---|---|
| 6,000 | nothing | 0.16, 0.6 s | 0.50, 0.9 | 0.30, 0.3 | 0.10, 0.3 |
| 24,000 | nothing | 0.31, 4.1 | 1.05, 9.7 | 2.3, 11.4 | 0.25, 0.9 |
| 40,000 | nothing | 2.8, 11.7 | 9.3, 24.5 | 12.8, 21.3 | 0.76, 2.6 |
| 6,000 | four `CREATE TABLE AS` in turn | 1.35, 6.7 | 2.7, 9.3 | 4.0, 10.7 | 1.9, 7.7 |
| 12,000 | ten machines cut off for 40 s, and the 70 s after | 11, 44 | 24, 50 | 19, 54 | 2.0, 13.8 |

DuckDB's check of the 22 joins ran at some time during the first three rows, and may have added to one of them.

**Beside a long statement, a short join waits for a core.** The round trip between machines went only from 2.5 to 4.4 ms, and the disks held anybody up 2% of the time.
But on a machine of two cores the threads for messages ran 7% of the time and stood in the run queue for 104%, and those of short statements 5% and 30%.
Heavy threads are nice, yet the kernel puts each process that has its own session into a scheduling group of its own, and niceness counts only within a group. So it meant nothing between the nodes of a machine.

**Three guesses were wrong.**
- The network's queues and the disk are not what short joins wait for here.
- The fullest machine was not a voter's this time. It was a slow one, and all eight false stragglers were its nodes.
- The cut brought only 48 detours, and no error. The joins waited for tickets, while the machines were a third idle.

A growth to 448 nodes took 29 s and a drain to 440 took 43 s, and neither slowed the joins. But the large tables had been dropped, so there were only 7 GB to spread. Later runs keep them.

## After

Release 0.9 (87b717ac) and then 8047b250 ran on the same machines of a second cluster, with seed 47 and the same arrivals. Fixed work took those machines 0.83 to 1.36 times the median. **Each figure is from one run.**
The host withheld 4 to 9% of the time, and at times half of a single machine's. The mixes ran for 40 to 60 s, so their slowest 1% are about the third longest wait, or the longest.
All 22 joins equalled DuckDB's on both builds, and on the new one again at the end. Each of the new build's 6,577 recorded requests was right, or was an explicit error during the cut. No node passed 108 MiB in samples two seconds apart.

| phase | build | took | limit | half, 90%, last | computing | sending | disk | stolen | waiting | the fullest machine was idle |
|---|---|---|---|---|---|---|---|---|---|---|
| The load | 0.9 | 209 s | 12 s | 177, 206, 209 s | 12% | 20 | 1 | 7 | 59 | 23% |
| | new | **94 s** | | 52, 72, 94 s | 28 | 24 | 0 | 7 | 41 | 9 |
| 24,000 joins an hour | 0.9 | | | | 31 | 21 | 0 | 5 | 43 | 6 |
| | new | | | | 32 | 16 | 0 | 5 | 46 | 23 |
| 40,000 | 0.9 | | | | 34 | 22 | 0 | 6 | 38 | 6 |
| | new | | | | 38 | 21 | 0 | 9 | 32 | 12 |
| 6,000 beside the long statements | 0.9 | 372 s | | | 25 | 25 | 0 | 7 | 42 | 17 |
| | new | 270 s | | | 27 | 25 | 0 | 8 | 39 | 16 |

Each build was loaded by its own benchmark, and [the new one cuts its work better](4170-what-a-parallel-load-waits-for.md). **Most of the load's gain is that loader's.** The engine's own share was not measured here, and on one machine it was nil.
The new load's last machine was a slow one, at 1.33 times the median. Its loaders began up to 10 s apart, and the longest took 84 s. In that load the first leader gave up as too slow, and one checkpoint took 7 s.

Each cell is the median and the slowest 1% in seconds. The aims are 2, 8 and 16 s.

| Joins an hour | Beside | build | short | medium | heavy | a small commit |
|---|---|---|---|---|---|---|
| 6,000 | nothing | 0.9 | 0.21, 0.9 | 0.58, 1.0 | 0.54, 0.7 | 0.16, 0.4 |
| | | new | 0.22, 1.1 | 0.55, 1.0 | 0.51, 1.1 | 0.04, 0.2 |
| 24,000 | nothing | 0.9 | 0.76, **7.6** | 2.1, **11.8** | 5.0, **20** | 0.52, 1.3 |
| | | new | 0.31, **3.1** | 1.1, 4.9 | 2.0, 6.2 | 0.06, 0.3 |
| 32,000 | nothing | 0.9 | 2.3, **8.9** | 8.1, **27** | 14, **29** | 0.53, 1.8 |
| | | new | 0.85, **10.8** | 11, **29** | 19, **29** | 0.09, 1.4 |
| 40,000 | nothing | 0.9 | 6.3, **23** | 15, **36** | 19, **34** | 0.98, 3.0 |
| | | new | 3.2, **14** | 14, **31** | 24, **32** | 0.42, 2.6 |
| 6,000 | four `CREATE TABLE AS` in turn | 0.9 | 2.1, **21** | 8.9, **82** | 11, **95** | 1.3, 14 |
| | | new | 0.40, **2.2** | 1.5, **8.1** | 1.4, 9.1 | 0.08, 0.6 |
| 18,000 | nothing, just after those | 0.9 | 4.9, **13** | 15, **37** | 25, **32** | 1.6, 5.0 |
| | | new | 0.34, **2.6** | 1.9, 6.6 | 2.5, 7.6 | 0.05, 0.6 |
| 18,000 | a machine is drained, in 63 s | new | 0.29, 1.4 | 0.91, 5.8 | 1.3, 5.2 | 0.05, 0.4 |
| 18,000 | 48 nodes join, in 93 s | new | 0.39, **3.6** | 1.5, **8.3** | 1.8, 10.7 | 0.07, 0.6 |

- **The drain of 0.9 split every shard, and had not ended after 275 s.** Meanwhile 839 statements took over 10 s, half of them over a minute. Its clients' record was lost.
  By a mistake in the script the growth then began beside it, with both sets of clients. That took 313 s more, and is no baseline for a growth.
- The last long statement of 0.9 lost an attempt to a link that was judged lost, and took 308 s. On the first cluster it had taken 118 s, with the waits of the table above. So this run may flatter the gain.
- The two middle long statements took 20 and 78 s beside the joins. Alone, on the same machines and an earlier build of this release, they had taken 10 and 34 s. The last was not timed alone.
- A correction took 0.73 s instead of 1.6. At 24,000 joins an hour, the machines wrote 345 MB instead of 1,728. After eight corrections `orders` had 3,200 segments instead of 8,900, but after twenty it had 9,600, as with 0.9.
  One checkpoint was logged as slow, against 74. The size of the voters' files was not noted.

**The cut** of ten machines for 40 s, at 12,000 joins an hour, left some shards without a replica. All errors said so, and the last came within a second of the heal. The first waiting join was answered 3 s after it, and the aims held again from about 28 s on.
The cut of the leader's machine was tried only on 974fe068, where no statement failed and the longest wait was 7 s. The same scene on the new build hit a follower, since the leader had changed.

## What it costs on 16 nodes

Release 0.9 and 8047b250 ran in turn, three times each, on an idle machine of 32 cores, with seed 59. Every checked answer was right. These runs do not part the changes from each other, or from the bug fixes of 0.10.

| | 0.9 | new |
|---|---|---|
| Larkspur at 2 GB: the load, s | 2.5, 2.7, 2.7 | 2.7, 3.0, 2.9 |
| A join's wait, ms | 28, 27, 27 | 28, 30, 28 |
| Its CPU, ms | 214, 194, 199 | 207, 219, 211 |
| Its bytes, KB | 297, 311, 304 | 303, 299, 304 |
| Night at 1 GB: CPU of all queries, s | 12.2, 12.4, 12.8 | 11.8, 11.9, 12.6 |
| CPU of all large writes, s | 31.6, 31.1, 31.3 | 30.5, 30.5, 31.9 |
| The peak of a node of 256 MiB | 166, 159, 157 | 167, 165, 179 |
| 1,000 tenants' joins a second: slowest 1%, ms | 106, 84, 84 | 67, 81, 68 |
| 200 transactions a second beside them: median, ms | 18, 21, 21 | 22, 23, 24 |
| Their slowest 1%, ms | 52, 40, 59 | 41, 48, 69 |

So the small load is about a tenth slower, and the rest is near the noise. The transactions' extra 2 ms came with the bug fixes: 974fe068 took 24, 23 and 23 ms against 19, 17 and 22 in a like comparison.

## What stands in the way

| Aim | Reached | In the way | The measurement |
|---|---|---|---|
| The mix keeps its aims at 40,000 an hour | **No.** At 24,000 only short joins miss, and at 32,000 all do. The highest rate is about that of 0.9 | Every query needs every machine, and which one is full changes within seconds, faster than [reads can leave it](4090-reads-leave-a-full-machine.md). Heavy statements then queue for tickets. And 40,000 needs nearly all cores of these machines | The machines were 22% busy at 6,000 and 54% at 24,000, which gives over 80% at 40,000 before any unevenness. At 32,000 they were 41% idle and the fullest 17%, yet heavy joins waited 19 s. More heavy tickets were not tried |
| Its aims hold at 18,000 during a drain and a growth | The drain does. The growth misses by 1.6 s for short joins and 0.3 s for medium ones | Not sampled apart. Short joins also missed without it | 2.6 s when calm. With a third of the data, an earlier build kept all aims in both |
| Beside long statements, at most twice the wait | Short joins just do. Small commits take three times, at 0.6 s | The threads for messages still wait for a core nine times as long as they run | 55% against 6%, where 0.9 has 69 to 110% |
| The long ones keep half of their speed | 0.50 and 0.44 | A wave ends with its [most throttled machine](4010-a-throttle-by-the-machine.md), and writes keep their owners | 39% idle, and the fullest 16% |
| The load takes 0.6 of the time | 0.45, with the new loader | Commits at the leader, and one thread for each `COPY` | 41% idle; 2,600 core-seconds, which are 26 s of all cores |
| Aims hold 15 s after a cut | **No,** 28 s | [Waiting statements keep their tickets](4210-when-a-large-cut-heals.md), and 20 s of them are served first | Joins that came 10 s after the heal waited 9 to 22 s |
