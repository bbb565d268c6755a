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
