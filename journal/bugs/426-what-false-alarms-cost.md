# What the false alarms of a restore cost

[419](419-a-voter-restored-with-its-memory.md) has voters start again when clocks suggest a restore. These are single runs on real processes, with `SIGSTOP` and libfaketime, on a very busy machine.

| Nodes | Killed before | Then | The next write succeeded |
|---|---|---|---|
| 1 | 0 | paused for 70 s | after 1.9 s |
| 3 | 0 | all paused for 70 s | after 3.2 s |
| 3 | 0 | all wall clocks set 30 s forward | at once, some 5 s after the step |
| 3 | 1 | both others paused for 45 s | at once |
| 5 | 1 | one paused for 70 s | at once |
| 3 | 1 | one paused for 70 s | only after `shardline gone` |
| 5 | 1 | all others paused for 70 s | only after `shardline gone` |
| 5 | 1 | all wall clocks set 30 s forward | only after `shardline gone` |

No node ended, and the logs named the voter that was waited for. A transaction that was open throughout committed, except where its node was paused while a majority ran.

**Why the last three wait.** The voters that run have the same inputs as if they had been restored, and the silent one had a commit that they have forgotten. A dead voter cannot be told from one that is cut off.
So the wait is the price of noticing such restores at all. It is kept, since a lost commit is worse, and [check/promises.md](../../check/promises.md) gives it beside P5, P21 and P41.
