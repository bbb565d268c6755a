# Where the time goes

## The question

On one machine, 400 nodes share 32 cores, so a node's wait says nothing about the node. Only separate machines can tell whether the main job's time goes into
computing, sending, the disk, a tail or waiting for others, and whether kept work outlives deaths on 400 nodes. It has never run on more than 32.
The smallest cluster that answers this is that of the earlier runs: 50 virtual machines of 2 cores, and two more for the clients and DuckDB.

**The answer: the machines mostly wait.** The load leaves 58% of the cores idle, a query alone 53 to 95%, and the mix misses its aims with over half of them idle. Only the long statement is bound by the cores.

## How it was measured

Larkspur at 69 GB, seed 11, on 400 nodes of 128 MiB and one thread, eight on each machine, which was their failure domain. The machines were AMD EPYCs at least 3 ms apart, and fixed work took them 0.72 to 1.36 times the median.
Their traffic went through tunnels that used the same cores. It was not encrypted by the nodes. **Every figure is from one run.** The cluster was held for 41 minutes, or 79 core-hours.

The load, the waits of queries alone and the first mix ran on a812e062. All else ran on a812e062 with the finishing times of [3041](3041-finishing-times.md), built incrementally. There the queries alone took up to 1.9 times as long, for about the same CPU. That was not explained; it was just after a restart.
[benchmarks/time](../benchmarks/time) has the scripts. Shares are of all 100 cores, from `/proc` ten times a second, which cost 1 to 2%:

- *Computing* is the threads that work on rows and plans, with their system calls, and the loaders' generators.
- *Sending* is the nodes' other threads, which also serve the catalog, and all that no process of ours used. That is mostly the tunnels, but also the kernel's writing of files.
- *Disk* is idle time with a request open. *Stolen* is what the host withheld. *Waiting* is the rest of the idle time. What it waited for comes from the statements' history and plans, and not from `/proc`.

## The table

| phase | took | limit | ratio | half done | 90% | last | computing | sending | disk | stolen | waiting | for what | why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Load, from 50 machines | 289 s | 12 s | 24 | 115 s | 246 | 289 | 15% | 24 | 1 | 2 | **57** | admission: COPYs queued for 4,257 s and ran for 2,029 | they waited for others' tickets |
| The weighted query, alone | 246 ms | 16 ms | 15 | | | | 3 to 29 | 5 to 24 | 0 | 0 to 6 | **53 to 87** | the busiest machine, round trips | below |
| 01, its one stage | 471 ms | 24 | 20 | 98 ms | 192 | 302 | 29 | 5 | 0 | 0 | 65 | machine A | A had more nodes at work |
| 14, stage 1 | 260 ms | 21 | 13 | 71 | 88 | 118 | 24 | 9 | 0 | 1 | 66 | A | the same |
| 14, stage 2 | | | | 46 | 103 | 161 | | | | | | A | the same |
| 15, stage 1 | 287 ms | 23 | 13 | 3 | 6 | 14 | 22 | 10 | 0 | 1 | 67 | A | the same |
| 15, stage 2 | | | | 117 | 201 | 361 | | | | | | A | the same, and 1.5 times the CPU |
| 16, stage 1 | 926 ms | 34 | 27 | 3 | 9 | 34 | 26 | 13 | 0 | 2 | 58 | A | 2.6 times the CPU |
| 16, stage 2 | | | | 359 | 550 | 818 | | | | | | machine B | B is slower: 1.8 times the CPU for the same rows |
| 19, stage 1 of 2 | 285 ms | 25 | 12 | 119 | 164 | 268 | 18 | 11 | 0 | 1 | 70 | A | more nodes, and 1.5 times the CPU |
| 21, its one stage | 185 ms | 15 | 12 | 36 | 88 | 165 | 14 | 19 | 0 | 1 | 66 | one sender | 2.1 times the CPU |
| 22, stage 2 | 1,146 ms | | | 69 | 98 | 131 | 3 | 9 | 0 | 1 | 87 | 133 MB through one connection | A |
| 22, stage 3 | | | | 157 | 163 | 174 | | | | | | | 2.1 times the CPU |
| `CREATE TABLE AS`, 1.73 billion rows | 158 s | 35 s | 4.5 | | | | 33 | 33 | 0 | 10 | 23 | the ends of five waves | |
| step 1: join and shuffle | 98 s | | | 70 s | 88 | 98 | 42 | 32 | 0 | 12 | 14 | | B, with the same rows |
| step 2: write, in 4 waves | 59 s | | | 41 s | 51 | 59 | 24 | 41 | 0 | 8 | 28 | | 1.6 times the CPU for the same rows |
| **The same, with a kill every 80 s** | **246 s** | 35 s | 7 | | | | 28 | 30 | 0 | 9 | 33 | 54 s were repeated | |
| step 1, in 4 waves | 104 s | | | 62 s | 82 | 104 | | | | | | | a fault: 1.7 times the rows, from nodes that were left out |
| step 2, in 4 waves | 69 s | | | 41 s | 54 | 69 | | | | | | | it waited on A |

The load's times are those of its 50 loaders. A stage's are those of its nodes. Where it has an exchange they are the senders', since receivers all end together just after the last. The shares of the load and of the calm step 1 are up to their 90%.
**The others are of the whole statement or step,** since a tenth of a second is too coarse for a query's stages. The weighted query leaves out 18 and 22, which have no floor.

Machine A was of median speed. But at least six of the 139 nodes of the replica group were on it, where the mean is 2.8, and another machine had none. In query 01 its cores were 7% idle, and all cores 67%. B took 1.3 times the median for fixed work.

**The limits.**
- *Load:* what four nodes and the generator need for 17.6 GB (309 core-seconds), scaled to 69 GB and spread over 100 cores. That is the best that we have seen, and not a law.
- *Queries:* the CPU time of the same query written by hand in C for one core (some only for their facts), measured earlier at 17 GB on another machine, scaled to 69 GB and spread over 100 cores. To that come round trips of 3 ms: the client's, the snapshot's, and two for each stage. The weighted query, counted as one stage, has a floor of 0.40 core-seconds, and our nodes use 5.4.
- *The long statement:* its 37.6 GB must be shuffled, and its table of 54.7 GB copied twice. A gigabyte cost 24 core-seconds outside our processes, so those 147 GB take the 100 cores 35 s. The joins' floor adds 0.1 s. A real network would lower this limit a lot.

### Single requests

The plain mix without reuse or loads, 40 s at each rate in turn, over 300 connections to 300 nodes. Each cell is the median and the slowest 1% in seconds; with so few queries that is about the longest wait. The aims are 2, 8 and 16 s.

| an hour | short | medium | heavy | computing | sending | stolen | waiting |
|---|---|---|---|---|---|---|---|
| 6,000 | 0.15, 0.49 | 0.33, 0.85 | 0.58, 1.4 | 6% | 6 | 1 | 87 |
| 12,000 | 0.14, 0.87 | 0.65, 2.0 | 0.47, 1.3 | 16 | 11 | 2 | 71 |
| 18,000 | 0.23, **8.1** | 2.7, **8.4** | 1.4, 8.6 | 24 | 17 | 3 | 55 |
| 24,000 | 0.46, **6.9** | 2.4, **14.9** | 4.3, **21** | 31 | 21 | 4 | 42 |
| 30,000 | 0.68, **5.4** | 17.9, **25** | 18.6, **28** | 34 | 22 | 4 | 40 |

A query takes about 8 core-seconds with everything counted, so the cores would be full at 45,000 an hour. At the floor's CPU they would serve a million.

**What broke.**
1. At 18,000, a burst of 18 queries in 2.5 s took 3 to 8 s each, mostly while running and not in the queue. Each coordinator chooses the replica group in which *it* runs the fewest, so nothing spreads a burst from many.
2. Healthy nodes were taken for stragglers. With no fault, 28 attempts were given up and 30 quarantines begun in 200 s, and queries ran on as few as 387 nodes. Probably the heavy threads, which give way to short ones, look slow for that.
3. From 24,000 on, up to 40 heavy statements were queued. The busiest machine was 15% idle, and the idlest 68%.

**More tickets help only in the overload.** The same arrivals ran twice more on the second build, once with the number of tickets forced to its most, which is 16 heavy and 64 short ones. That change was not kept.

| | 18,000: short | medium | 24,000: short | medium | 30,000: short | medium | heavy | idle | false stragglers |
|---|---|---|---|---|---|---|---|---|---|
| as it is | 0.23, **4.2** | 2.0, **8.6** | 0.29, **2.7** | 1.3, 3.8 | 0.49, **5.0** | 13.3, **22** | 13.8, **21** | 45% | 20 |
| most tickets | 0.18, **4.7** | 0.94, **8.1** | 0.25, 1.6 | 1.2, 5.4 | 0.30, **3.5** | 4.1, 8.0 | 4.7, 8.8 | 43% | 13 |

The burst at 18,000 missed the aims in all three runs, and is worse than anything in the step of 24,000 for short queries. So the limit depends on the bursts, and 12,000 is only the highest rate that held in every run.
With 16 tickets, heavy statements still queued while fewer than six ran. By reading, that is the admission by memory, which charges a query to all nodes even if it runs on a third of them.

### Uneven traffic

Larkspur's keys are uneven in all runs. These add to that.

| | |
|---|---|
| The harder mix at 12,000 an hour, with reuse and without loads | slowest 1%: 1.1, 1.6 and 2.1 s. It began seconds after a node was killed |
| The plain mix at 12,000 an hour, all 300 connections to one node | 1.2, 1.5 and 2.6 s |
| `row_number()` by customer over 600 million orders, of which one customer has 8% | 15 s and two attempts; not checked |
| `count(DISTINCT order_id / 7)` by customer over the same | **cancelled at 30 s.** The plan has two shuffles of all nodes, and the aggregation between them is expected to keep 71% of the rows |

### The long statement

It joins 1.8 billion lines, 600 million orders and 2.6 million customers, and distributes the result by a new key. The earlier run's text was not kept, so its 120 s are not comparable.
One process was killed at 40, 120 and 200 s, and started again a second later. **The statement ended, but missed the aim of 200 s.**

- Of the 54 s that were repeated, 7 were for two supposed stragglers in the first seconds, and 10, 29 and 8 for the deaths. A death discards all other nodes' part of the wave.
- **Without faults, step 1 is one wave of 98 s,** longer than the time between deaths. Waves may repeat only 5% of a step's rows, and each would repeat the broadcast. `progress` stood at 0.57 for 80 s.
- That rule saved nothing here. In four waves the statement's operators took 4,320 core-seconds instead of 5,008, and spilled 2.5 GB instead of 87, since a wave's orders fit in memory. The stragglers had switched waves on before the first death, which was luck.
- The shuffle and its keeping took 2,900 core-seconds, which is 1.7 µs for a row of 22 bytes. The two joins took 860.

### What was checked

All 22 queries alone, and all 3,096 answers of the mixes, were DuckDB's. Both long statements gave DuckDB's count and four sums over all columns. No node logged an error or ended unasked.
Memory was not followed. Between the phases, no node had more than 70 MiB of anonymous memory.

## Wrong guesses

- We expected the tail of the load to be the slower machines. The last loader's was slower, by a quarter, but the loaders ended between 65 and 289 s as the queue let them in.
- The first pass of the queries ran straight after the load, and took up to five times as long as the settled one. Compaction and its 25,000 commits were still going on. In that pass query 01 spent 25 of its 37 core-seconds on summing lines by order; settled, it is 4.5 of 12.6.
- A mix that queues looked like a lack of heavy tickets. More of them did not empty the queue.

## What stands between us and twice the limit

| | now | in the way, largest first | the measurement |
|---|---|---|---|
| Load | 24 times | Admission counts statements for the whole cluster, whatever its size, and a COPY is parsed on one thread. Then each COPY leaves a segment in each of 1,600 shards | 7 COPYs ran on average, on 100 cores. The nodes used 7,500 core-seconds, where four need 970, and compaction 2,000 more |
| A query alone | 15 times | A replica group uses a third of the nodes, and lies unevenly on the machines. With all cores evenly busy it would still be 4 times, for the CPU | Half of the nodes are done after a third of the stage. 5.4 core-seconds against 0.40 |
| The mix | 12,000 an hour, of 45,000 that today's CPU allows | Nobody balances the groups, busy nodes are taken for slow, and admission holds back while cores are idle | 55% idle at the first miss |
| The long statement | 4.5 times | The shuffle's CPU, a table that takes 32 bytes a row where the wire takes 22, and a barrier after each wave | 2,900 core-seconds; 23% idle |
| The same with deaths | 7 times | A death costs all nodes their wave, and whole shards go to few heirs | 47 s repeated; a tail of 22 s in step 1, against 10 |

Coordination is worth a factor of two to four for the load and the queries, and should come first. Beyond that, twice the limit needs a tenth of today's CPU for each row and each message, which no known change gives.
