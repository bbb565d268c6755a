# What nodes and pairs spend

**Problem.** Larkspur's mix takes three times as much CPU on 400 nodes as on four. We expected that halving the tasks, switches and sockets would gain a fifth. **It would not, and the aim of 0.6 of DuckDB's CPU is far off.**
The cluster is that of [2860](2860-no-free-pairs-on-wide-clusters.md). Its machine was crowded, so waits were long, and idle upkeep has a larger share than it would on a quiet one.

## Straight after a load

Query 02 had been seen at 121 times DuckDB's CPU. For a minute after eight COPYs a table had loaded 17 GB, nodes without a query took 10 cores and sent 72 MB a second. A benchmark charges that to whichever query is running.

| | in that minute | afterwards |
|---|---|---|
| the mix, CPU ms a query | 3,399 | 1,592 |
| query 02 | 1,496 | 279 |

It ended before we had a profile. But three middling tables had gone from up to eight tiny segments in each shard to about one, so it was most likely their 4,800 merges, each with a commit. Nothing here changes that.

## The profile

These are shares of the mix, from the stacks of 30 nodes.

| | % |
|---|---|
| Scans, joins and aggregation | 48 |
| Encoding, decoding and routing rows | 14 |
| Idle upkeep | about 14 |
| Reading and writing sockets, and their wake-ups | 10 |
| Listing segments and opening their files | 7 |
| A stage's tree, decoding its plan, and making its pipelines | 4 |

| for each node of the group, and one query | wake-ups of the I/O thread | turns of the worker | packets | I/O thread, ms | worker, ms |
|---|---|---|---|---|---|
| a count of no rows | 2.9 | 2.3 | 3.6 | 0.11 | 0.64 |
| 02: one stage and a gather | 6.4 | 3.0 | 5.5 | 0.31 | 1.7 |
| 10: two stages and ten exchanges | 31 | 15 | 59 | 1.3 | 6.8 |
| 08: a shuffle among all 137 | 184 | 73 | 295 | 5.6 | 28 |

The first two columns include the idle wake-ups of all 400 nodes. In query 02, decoding the plan is 1% and making the pipelines 3%. So we did not build one task for each fragment, or smaller plans: together they could save about 3% of a small query.

A pair of a shuffle takes about 57 µs: 11 to pick and encode its frame, 8 for its task, 11 to write, 14 to wake and read, 10 to decode, and 3 to check on its delivery. Only fewer pairs save much of that.

## What changed

| change | evidence | its own gain |
|---|---|---|
| Listings were made anew every two seconds, in case their holders had changed. They now last a minute while the catalog stays as it is, and their cache has a 24th of the pool instead of a 64th | Starting scans was 4.4% of the mix, and 19% of a count of no rows. More than half of that made listings | About 3% by the profile, and none beside a stream of commits. Not timed by itself |
| Only voters keep asking whether they lead. Every node had asked six times a second | About 12 of an idle node's 43 wake-ups a second | 400 idle nodes took 0.40 to 0.44 cores, against 0.53 to 0.57 |
| On loopback all senders of an exchange may send a receiver 3 MiB unasked, instead of 1 MiB. The limits for an attempt and for a receiver stay | At 69 GB a pair of query 08 has 12 KB, of which 7.6 needed no credit. At 17 GB no pair asks | Two of three messages for such a pair. It is reasoned, and not measured |

Real links keep the lower allowance, since unasked bytes fill their queues ([172](172-bytes-in-flight.md)).

## Together with 2860

The cluster was restarted on the same files with each build in turn, three times. After one pass to warm it, each query ran twice. All answers were equal, and sampling found no node above 40 MiB.

| the weighted mix | before | after |
|---|---|---|
| CPU ms a query | 1,852, 1,702, 1,587 | 1,359, 1,205, 1,406 |
| the same, less idle upkeep during the wait | 1,462, 1,362, 1,292 | 1,147, 1,088, 1,220 |
| packets, in the runs that no other traffic met | 6,169 | 4,711, 4,958 |
| MB | 8.48 | 8.37, 8.39 |

The load of the machine varied, and was higher for the older build. Query 01 kept its plan and has few listings, and yet it fell by 9%. So **the true gain is more likely a tenth than a fifth**, and the worst pair of runs shows 6%.
Queries 05, 07, 10, 11, 13 and 22 fell by a quarter to a third. Nothing was measured at 69 GB, or on one large node.

## What failed

**Naps of the I/O thread** (the branch `io-thread-naps`). In a wide shuffle each message wakes that thread, and takes the core from a worker. So once a dozen small messages had come in quick succession, it slept between its rounds.
Naps of 1 and 2 ms changed nothing, since messages came ten times more slowly here than they would on 32 free cores. Naps of 24 ms show what there is to gain.

| the better of two runs | wake-ups of the I/O threads | with naps | CPU ms | with naps |
|---|---|---|---|---|
| 03 | 10,870 | 5,762 | 2,750 | 2,629 |
| 08 | 26,396 | 15,434 | 3,971 | 3,622 |
| 09 | 7,502 | 4,045 | 2,380 | 2,135 |

That is 4 to 10% of the three widest shuffles, and about 2% of the mix. Each exchange, and each lookup or commit beside one, could wait a nap longer. So it was not kept.

**Pinning each node to one core** was to keep its caches, and to spare the interrupts between cores. In two pairs of runs, seven queries took from 15% less to 30% more.

**Wrong guesses.** That small shuffles wait for credit: at 17 GB none does. That a stage's own machinery is the half millisecond of a node: most of it is the first, cold pass through the scan and the operators.
[1700](1700-where-the-cpu-of-a-wide-cluster-goes.md) had found listings under 1% of the mix, but its nodes had four times the rows.
