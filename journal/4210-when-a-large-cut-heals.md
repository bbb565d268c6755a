# When a large cut heals

**Problem.** On 400 nodes, ten machines without a voter were cut off for 40 seconds, and some shards had no replica left. After the heal there were errors for 7 seconds, no answer for 15,
and waits of 30 to 70. About 4,000 detours were set up after the links were back. In a second run no shard lacked a replica. There 233 attempts were lost to resets over 60 seconds,
one statement needed 60 attempts, and queries waited 10 to 28 seconds for tickets.

**The model.** 320 nodes of 128 MiB in 40 network namespaces, on 7 cores. A router between them drops the packets of eight namespaces for 40 seconds. The clients are those of the large run,
on the voters' side. Every connection's end was logged. The trouble shows only if some shard loses all replicas, so the model picks the machines for that. Otherwise the old code recovers at once here.
Builds ran on the same cores at a low priority, and all figures are from single runs.

## What the trace showed

| Cause | Evidence, in the old code | Change |
|---|---|---|
| A statement without a replica for some shard ran a whole attempt on all live nodes every 4 seconds | Ten failed attempts a second beside seven arrivals. The cores were full *during* the cut, the leader changed twice, and 54 statements were told that the catalog cannot be reached | It only calls the missing replicas, and starts when one answers (`Retries::await_a_replica`) |
| Each such statement opened two connections to each absent node every 2 seconds. A dial lived for 15 seconds after its caller had gone, and all got through at the heal | 26,000 connections ended on the voters' side in the first 5 seconds | A dial ends with its caller. Large packets are tried only once a node has answered |
| Every node had a line of searches for detours, of seven connections each. On busy cores the direct probe, which had 0.7 seconds, lost against the relayed one, which had 2 | 96 detours after the heal, and 30 between sound nodes during the cut. Each ends connections when it begins and again when it ends | A peer behind a cut is probed directly first, and gets 5 seconds. Any other gets four times the relayed probe's time on top |
| A connection that one end had given up looked sound at the other | Resets cost 110 attempts, up to 75 seconds after the heal | The leader announces who is back, and all connections across the cut get a ping |
| A cut looks like a lossy link, at its start and again while TCP backs off after its end | 32 sound nodes were quarantined from 5 to 20 seconds after the heal | A return lifts the quarantine, and losses to such nodes count for nothing for 5 seconds |
| The far side's old accusations reached a busy leader | On the real machines a voter was named as silent 2 seconds after the heal, which dropped 30 attempts | Those lead to a check, but to no bulletin |
| A queued statement kept the nodes that it had chosen on arrival | On the real machines, queries ran without the returned nodes for 30 seconds more | After a second in the queue it asks the leader again |

## Results

At 6,000 joins an hour, which takes half of the cores. Waits are the median and the longest, of joins that arrived in those seconds after the heal.

| | before | after | after, with the machines back one by one within a second |
|---|---|---|---|
| Busy cores in the second half of the cut | 5.5 to 6.1 | 2.4 to 4.6 | 2.3 to 2.9 |
| 0 to 5 | 7.0, 19.4 | 7.0, 9.6 | 5.9, 8.6 |
| 5 to 10 | 7.0, 15.2 | 2.7, 4.4 | 4.5, 5.7 |
| 10 to 15 | 9.6, 13.2 | 0.4, 0.9 | 1.2, 3.4 |
| 15 to 20 | 7.2, 10.7 | 0.1, 0.2 | 0.0, 0.3 |
| 20 to 25 | 3.0, 5.1 | 0.2, 0.3 | 0.2, 0.4 |
| Joins answered in the first 5 seconds | 9 | 17 | 18 |

The last run had no detour, and lost one attempt to a reset. A repeat of it was worse at first: 8.5 and 9.9, then 4.6 and 6.6, then 0.2 and 1.8. The table above is from a run at 12,000 an hour, but for the quarantines. The changes were measured together: only the counts there tell them apart.

**What is left is the backlog.** Statements wait up to 20 seconds for a replica, so that much work is due at the heal. At half of the capacity it takes about 12 seconds to clear, with full cores.

The leader's machine, and another one, also lost power for 15 seconds in the model. No statement failed, the longest wait was 4.2 seconds, and no attempt was lost after their return.

## On 440 nodes and 55 machines

One run at 12,000 joins an hour, with ten machines cut off and 22 shards without a replica. Other changes of the same days were in it too.

| | before, on 400 nodes | after |
|---|---|---|
| Errors during the cut | five blamed the catalog | all named a shard |
| The last error, after the heal | 7 s | 1 s |
| The first waiting join that was answered | 15 s | 2.4 s |
| Detours | about 4,000 | none |
| Attempts lost to resets | 233 within 60 s, in the second run | 28, all within 2 s |
| Joins keep their aims again | not within a minute | after about 25 to 30 s |

**The aim of 15 seconds is missed.** The statements that ended in the first 5 seconds had spent nearly all of their time in the queue, and most ran once. Waiting transactions of two inserts queue twice,
and ended 7 to 15 seconds after the heal. Medium joins came last. So the backlog of 20 seconds sets the pace. To shorten it, statements would have to give up sooner, or new ones pass old ones.

## Options that were not built

| | Why not |
|---|---|
| TCP keepalives, so that both ends notice | 80,000 idle connections would never be quiet |
| Close idle connections to a node that is named as silent | That ends long statements over a pause of two seconds |
| The end that gave up dials again when the peer is back | It would have to poll each such peer. The leader does that already |
| Send a request again after a reset | It may have been delivered |
| Fail at once while a shard has no replica | No backlog, but a restart of three nodes would fail statements |

## Wrong guesses

- TCP's backoff on old connections is a small part, since a silent one is given up after 3.5 seconds. It mattered for *dials* that nobody waited for, which now count as waiting.
- The feed and the repairs cost little here. The far side may read its part of the catalog anew after the heal, but that part was small.
- The first threshold for "a part is cut off" was nine silent peers. An idle node on the far side knows only of the five voters, and it still took detours in the simulation.

## Costs

`Request::Returned`, from cluster version 10: one call to each node, at most twice a second, and a ping on each connection to a node that is back. One more call to the leader for a query that has queued for a second.
While five peers stay silent, as after the loss of a machine, a lost link to one of *those* is gone around up to 5 seconds later.

## One way to end a connection whose peer never named itself

[3762](bugs/3762-a-node-that-was-back-was-left-out.md) had each end answer with its name at once, and [3851](bugs/3851-a-dead-connection-outlived-a-restart.md) pings at news of a restart.
The ping also covers a process that lost its power before it could answer, so it stays, and the extra frame is gone with its test.

**A bound that was dropped is back.** The simulation first allowed a statement three attempts across the cut. One seed then needed four, and the bound was replaced by a test of a lone statement. An independent review found that weaker.
The bound is checked again, as a known bug that some seeds show. The cause of the fourth attempt is not known.
