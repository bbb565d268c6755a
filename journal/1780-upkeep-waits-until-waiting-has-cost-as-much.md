# Upkeep waits until waiting has cost as much

**The problem.** Derived tables saved a third of the CPU and made the slowest 1% worse. On 400 nodes with 17 GB, at 24,000 queries an hour, it was 1.2, 2.2 and 3.6 s by class, against 0.64, 1.6 and 1.4 without them.

**The cause** showed in a list of all statements by their start, on 36 nodes with 1.6 GB and three cores. Within a tenth of a second of each load's commit, ten refreshes began.
Each costs about one query, and nearly all counted as short statements, so they took the threads and tickets that are meant to go first. Meanwhile every reader paid its old cost too.
Builds did the same, four at a time, and cost up to twenty queries each. [1522](1522-upkeep-must-not-yield-to-the-overload-that-it-ends.md) had given them "one user's share", but short statements share the cores by statement.

| option | |
|---|---|
| All jobs at once, as before | The least work in all, since no reader waits for long. But it is a burst each minute |
| One at a time, at a low priority | No burst. But a cluster that needs its tables has no idle cores while they lag, and would not recover. Not built |
| Decide by the length of the queue | It cannot tell an overload that the job would end from one that it would only add to. Not built |
| **One at a time in the background, and urgent once its delay has cost readers what the job costs** | Ski rental again. It needs no knowledge of the machines, and spends at most about twice the least |

A job that has begun in the background cannot change its threads. So it is canceled and starts again, at three times that loss.

## Measured

400 nodes of 128 MiB, 17 GB, 32 quiet cores, 130 s with three loads, one run each from a cold start. These are the nodes' own times, and the answers of these three runs were not checked.

| an hour | reuse | CPU a query, s | median, s | slowest 1%, s: all | short | medium | heavy | ad hoc | loads, s |
|---|---|---|---|---|---|---|---|---|---|
| 24,000 | off | 2.32 | 0.13 | 1.03 | 0.76 | 1.25 | 1.05 | 1.07 | 6.0, 2.0, 2.3 |
| 24,000 | on | 1.96 | 0.05 | 0.94 | 0.68 | 0.94 | **1.59** | 1.17 | 3.0, 1.6, 1.9 |
| 72,000 | on | 1.37 | 2.87 | 13.4 | 13.2 | 13.6 | 12.9 | 13.5 | 44, 45, 6.6 |

At 24,000, 38 of 41 jobs stayed in the background. The heavy class has 68 queries, so its figure is its one worst, which met an urgent refresh of its own table.
The cold start made most of the slowest queries without reuse, so the two are about level, and no more should be read into it. Running one at a time and the low priority were not measured apart.

**What is left of the tail** is beside the largest builds, of 45 and 59 core-seconds. A low priority covers a build's operators, and not its sockets or its memory.

**72,000 an hour is not served.** Without tables that needs 46 cores, so the queue grows from the first second and again when the shapes change, and the builds then get one ticket's share each.
They took 4 to 33 s. Jobs were quick again only from the 125th second. So tables raise the rate that a cluster can keep up, but hardly the rate at which it survives a change of all shapes within the aims.
For that, urgent builds would have to go before queries. The catalog's leader also changed once in that run, which was not traced.

**A worse run.** The final build was run once on the 36 nodes, with all 949 answers checked and right. The machine's load was 430, against 180 for the old build, and its disk stalled meanwhile, so the cluster was overloaded.
The slowest 1% were 4.3, 6.7 and 11 s, against 0.8, 1.3 and 1.4. Tables were ordered after about as many statements as before, but builds took up to 28 s, and recurring queries moved 0.57 MB with upkeep, against 0.46.
How much of that is the pace cannot be told. Under overload it does start builds later than the old rule did, and the two were not compared there on a quiet machine.

## A wrong guess: the live workload

Its slowest 1% had been 3.7 s with reuse and 0.38 without. But the first run had followed the load, and the second had followed the first. From a fresh start of 16 nodes with 11 GB, for 25 s:

| | slowest 1% of joins, s | tables built |
|---|---|---|
| reuse off | 5.5 | |
| on, the earlier adviser | 4.4 | none |
| on, this one | 2.3 | none |

So the cause is the cold start, and the three differ by chance. Two guards had been written for the guess that cold statements pay for tables, and they stay, with no gain to show:
a shape is judged by the median of its latest statements, and a copy for lookups counts as useless while it lags, since no point plan reads changes.
