# A convoy of statements that were not large

**Problem.** In a recorded run under faults, 53 statements took over 30 seconds, and a drain had not ended after 270. Three earlier runs had shown such a drain too. Nobody knew why.

## How we knew

The same seed was run again on cfbf0406, on a machine with a load of 120 to 190, while a client read `shardline.queries` every five seconds. Both showed again: 117 statements took over 33 seconds.

| Suspect | What the nodes showed |
|---|---|
| The full disk, or the growing catalog | Neither. The waits went on for minutes after the disk had room, and came back during the drain. The catalog's churn only took CPU time. |
| Lost attempts | Nearly all slow statements had one attempt. |
| **The queue** | A typical one waited 52 of its 58 seconds for a heavy ticket. Ten or more were waiting, **one** was running, and the other ticket was free for small statements. |
| **Waves** | The one that ran had used 0.17 seconds of CPU on all nodes together, in 23 waves of 7 stages. That took it 9 seconds. |

A sixth of that run's sessions set `shardline.size_scale = 100000`, to get the plans of large tables. Admission believed those plans, so each such statement claimed all spill space, and ran alone.
Kept work believed them too, and cut each step into as many waves as a node has shards. Every run waits for the slowest node's heavy threads, which give way to all else. On that machine a run took 0.3 to 1 second, whatever it did.

**The drain was the convoy's doing.** One client reads its snapshot up to 40 times, with pauses of six seconds. It had such a session, so each read waited in the convoy.
Its snapshot lasted from second 168 to 1033, and the drain began at 485. In the first record it lasted from 220 to the end at 750, and the drain began at 445. A drain must wait for that ([3083](3083-sessions-can-be-listed-and-ended.md)).
Without any convoy the client keeps a snapshot for 240 seconds, whose lease lasts 30 more. So a drain of over 270 seconds remains possible there, and is no fault.

## Options

| Option | Verdict |
|---|---|
| Let `size_scale` change nothing but the plan | The fastest. But the fuzzer and the runs under faults reach heavy tickets and kept work through it, and a real estimate that is far too high would still cost its waves. |
| Let a large statement in beside its user's others after ten seconds | Statements that are really large would then fill the spill space together, and start again after hours. |
| Try a statement on small tables as a short one first | A join of small tables can be large, and each such statement would lose an attempt and its place. |
| Claim less room after each stage | It needs a second claim before the first ends, and measurements are scaled too, so it would not have helped here. |
| **Room is claimed for the true sizes** | Chosen. |
| **After a wave that took each worker under 5 ms, the rest of its step is one wave** | Chosen. Waves are divided by hash, so the first is a fair sample of its step. It says nothing of the next step. A statement that has lost work keeps its waves. |

Only the last two were built.

**Tests.** `statements_that_are_large_only_in_their_plans_run_side_by_side` in the simulation, and `a_cheap_wave_is_followed_by_all_the_rest_unless_work_has_been_lost_or_is_always_kept`.
The simulation's turns take no time, so it cannot show the second.

## Measured

The new build ran only the two steps that had failed, once, at a load of 170 to 250. The two changes were not measured apart.

| | cfbf0406 | new |
|---|---|---|
| The longest statement, during the churn and the full disk | 84 s | 7 s |
| The longest during the drain | 151 s | 25 s |
| The drain | not ended after 540 s | ended after about 280 s |

Both runs shared their cores with other work, the old one's drain with a compiler. The new drain ended some 50 seconds after a transaction that had begun 80 seconds into it.
Heavy statements still waited over 20 seconds while a compiler ran beside them, since nodes of 128 MiB have only two heavy tickets.

`long_statements.py` ran on the new build at the same time, so its ratios say more of the machine than of the product. All answers were right.

| statement | calm, beside kills | kill every 20 s | every 10 s | calm, beside SIGTERM | SIGTERM every 20 s | every 10 s |
|---|---|---|---|---|---|---|
| query | 118 s | 1.14 | 0.50 | 123 s | 1.25 | 0.68 |
| `CREATE TABLE AS` | 28 s | 0.78 | 1.04 | 17 s | 1.48 | 1.22 |
| `INSERT` | 30 s | **2.19** | 1.37 | 26 s | **2.70** | **2.51** |

The aim is 2. The compiler started about when the `INSERT`s met their faults, which may be all of the miss. That needs a quiet machine.
