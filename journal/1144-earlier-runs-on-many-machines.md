# Earlier runs on many machines

The whole record behind [the page on scaling](3321-figures-of-earlier-releases.md#scaling), with the commit of each run and the runs that failed.

The machines were virtual, with 2 cores each and about 2 ms between them; their processors differ by up to a factor of two. Every figure is from a single run.
Their traffic goes through tunnels that use the same two cores. Unless a commit is named, the code was `2a9d9db` with the six commits that end in `c20edbf`.

## 400 nodes on 50 machines, 25 Mbit/s a node

Larkspur at 69 GB, 128 MiB a node, each machine's link limited to 200 Mbit/s, 300 connections, and a load of 23 MB every minute. It was one run of three phases at `d65c3eb`.
**All 562 answers were right,** and no node held more than 82 MiB. The aims for the slowest 1% at 2,000 an hour are 2, 15 and 120 seconds. With fewer than 100 queries of a class, that is the longest wait.

| slowest 1%, s (median) | queries | short | medium | heavy |
|---|---|---|---|---|
| 2,000 an hour, 7 minutes | 259 | 1.6 (0.15); the longest 1.7 | 2.7 (0.68) | 7.6 (0.92) |
| then one machine's link at 20 Mbit/s, 200 s | 118 | 1.7 (0.18) | 3.1 (0.82) | 7.4 (0.84) |
| then the link mended, 6,000 an hour for 120 s, and a machine destroyed | 185 | 2.6 (0.26); the longest 3.4 | 4.3 (0.95) | 7.5 (1.2) |

The slow machine was left out three seconds after its link was cut, and taken back ten seconds after it was mended. A query that runs in between starts again
([journal/171](171-one-slow-link.md)). This time that was a medium one, and it is the 2.7 s of the first row, since the cut came two seconds early. In the run before it was a short one, which **missed its aim** with 2.8 s.
Clients stayed connected to the slow machine; none was connected to the destroyed one. The four queries that met its end took 2.1 to 4.6 s in all.

Two things cost needless attempts. Soon after the cut, one query took 11 attempts and 3.1 s, because it was told of ten nodes in turn that they had stopped answering. And in the 30 s after the slow machine
came back, 26 queries began again once, each on finding that a connection had been reset. Beside a heavy shuffle that never pauses, short queries wait up to 3 s ([journal/172](172-bytes-in-flight.md)).

The longest waits of earlier runs, over all classes:

| | even links | one slow link | a machine destroyed |
|---|---|---|---|
| `1ba0666`, 124 queries | 6.5 s; short 3.3 | 7.8 s | 16.4 s |
| `9ed8481`, 270 queries, not checked | 3.6 s | 20.4 s | 12.8 s |
| `111dd20`, 141 queries each at 4,000 an hour, not checked | 2.4 s | **51 s, and some failed** | not run |
| `c20edbf` with `2a9d9db`, 620 queries | 7.8 s; short 2.9 | 7.6 s; short 2.8 | 8.9 s; short 3.3 |

What forcing a strategy costs there, each query alone on the 392 nodes that were left, with a `statement_timeout` of 15 s. Every forced query that ended was right,
and no link was taken for bad. The automatic plans' waits are the better of two unchecked runs.

| query | automatic | `shuffle` | `broadcast` |
|---|---|---|---|
| 02 | 0.1 s | 0.3 s, 8 MB | 0.1 s, 1.1 MB |
| 05 | 0.3 s | 0.4 s, 37 MB | 3.4 s, 776 MB |
| 06 | 0.1 s | 1.0 s, 101 MB | 0.1 s, 0.3 MB |
| 07 | 0.4 s | 0.4 s, 35 MB | stopped |
| 08 | 1.1 s | 1.1 s, 259 MB | 14.5 s, 3.5 GB |
| 09 | 0.6 s | 0.6 s, 65 MB | 5.7 s, 1.4 GB |
| 10 | 0.3 s | 1.3 s, 172 MB | 0.6 s, 79 MB |
| 16 | 1.9 s | 4.4 s, 572 MB | stopped |
| 20 | 1.4 s | stopped | 3.5 s, 701 MB |
| stopped, of all 22 | none | one | two |

At `d65c3eb` these nine ran once more, with the same rows under each strategy. The broadcasts of 07 and 16 were stopped again. Query 20's shuffle now ended, in 5.2 s, but its automatic plan took 4.1 s, just after a stopped broadcast.

Twenty loaders put the 69 GB in, before the links were limited. At `ee6de77` that took 305 s, and no node passed 57 MiB. At `111dd20` five of their COPYs failed with 53200; three later loads had no failure.

## A wrong estimate, and a slow receiver

400 nodes of 128 MiB on 50 machines, links not limited, at `d65c3eb`. Bytes are the cluster's own count, and memory was sampled from outside four times a second.

20 million rows are joined to those of 2 million that pass a filter. It keeps 1.8 million, about 190 MB in memory. With `estimate_scale = 0.00002` the planner expects 36. Every answer was DuckDB's.

| | moved | wait | spilled | peak memory of a node |
|---|---|---|---|---|
| true estimate | 115.0 MB | 0.64 and 0.68 s | nothing | at most 24 MiB |
| wrong estimate | **115.0 MB** | 0.65 s | nothing | at most 24 MiB |
| wrong estimate, `adaptive = off` | 35.5 GB | 17.9 s | 78.7 GB | 64 MiB |

Then a `DISTINCT` shuffled 57.6 GB of digests, where all nodes together have 53.7 GB, while one node was stopped for 0.9 s of every second. After 12 s that node was taken for silent, and the query
began again on 392 nodes. It was right after 92 s in all, with 31.9 GB moved and 60 GB spilled, and no node passed 64 MiB. So this run shows a way round a slow receiver, and only 12 s of waiting for it.
[journal/111](111-holding-the-budget.md) has an older run that waited to the end.

## From 8 to 64 machines

One node of 1 GiB and 0.69 GB of Larkspur for each machine, links not limited, each query alone. Eight clusters of 8 ran on the same machines as the 64. Geometric means of the median of five runs,
at `ee6de77`. In a separate pass, all 22 answers were right at both sizes. The earlier figures are from other machines ([journal/174](174-from-8-to-64.md)).

| machines | wait | moved | wait before [journal/147](147-bytes-against-waits.md) | wait at `30eae7f` |
|---|---|---|---|---|
| 8 | 0.057 s (0.049 to 0.066) | 0.30 MB | 0.046 s | 0.061 s |
| 64, before and after those | 0.092 and 0.088 s | 2.7 MB | 0.082 s | 0.111 s |

That is **1.6 times; the aim is 1.5.** It was 1.8. Query 17, whose shuffle went to too few receivers, now takes twice as long on 64 and not five times, but some of the gain may be the machines'.
Query 22 returns eight times the rows through one connection, and takes nearly five times as long. Shuffles have smaller frames, which compress worse.
Slower machines are not the cause, and flatter trees gained nothing in the mean.

With `--encrypt` the wait and the nodes' CPU were the same as without, within the noise of about 5%.

## From 100 to 1,000 nodes

Eight nodes of 128 MiB on each machine. The 22 queries ran twice through one coordinator, unchecked. CPU and bytes (sent and received, without the client's) are totals, and include the two nodes' own
shares of the work. Memory is what they held afterwards.

| nodes | data | the 44 queries | leader: CPU, MB, memory | coordinator: CPU, MB, memory |
|---|---|---|---|---|
| 100 | 6.9 GB | 5 s | 0.5 s, 7, 38 MiB | 0.7 s, 11, 36 MiB |
| 392, links limited | 69 GB | 26 s | 1.3 s, 15, 39 MiB | 2.5 s, 47, 27 MiB |
| 1,000 | 69 GB, less two failed loaders' parts | 18 s | 0.8 s, 9, 40 MiB | 1.7 s, 39, 33 MiB |
| 1,000, at `30eae7f`; the 22 once, **all right** | 69 GB | 13 s | 0.7 s, 3, 35 MiB | 1.2 s, 22, 31 MiB |

Queries burden neither more at 1,000 nodes than at 392. **A large load does.** At first two of 25 loaders failed with 53200 ([journal/144](144-the-leader-of-a-thousand.md)). At `30eae7f` none did, but the load took
**565 s, where the aim is 300,** because only about three COPYs run at once. The leader used 461 s of CPU and carried 7.9 GB, and the voters came within 12 MiB of their budget. The feed is now spread over the voters, which
halved the leader's part in a run that we stopped after 440 s.
The voters still grew all that time, with the history of tables' sizes, which is now on disk. At `4755e9a`, on 40 machines, no node passed 54 MiB and the voters stayed level.
That run was stopped after 850 s, with 16 of its 25 loaders done and none failed ([journal/306](306-why-voters-grew.md)).

In the first of those runs, growing to 1,125 nodes moved 10.4% of the replicas in under 10 s. With the missing rows loaded, **all 22 answers were right** there, at a geometric mean of 0.42 s.
Growing on to 1,250 began to split the shards, while 48 of 48 queries of the mix were right. Short ones then took a median of 3.2 s, on machines that other clusters' loads shared.
