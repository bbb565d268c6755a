# Stopping a node so that nobody notices

**Problem.** SIGTERM used to end the process at once. That is safe, but it is a crash: if the node led the catalog, every statement in the
cluster waited for an election, and all running work was done again. A new option or certificate stops every node in turn.

This entry first named upgrades as the reason. That was unsafe: nothing kept two builds from misreading each other, and a mixed cluster gave wrong answers.
An upgrade may go node by node only between builds with the same formats. See [335](335-format-versions.md).

## How the others learn of it
These were reasoned about; only the last was built.

| option | why not |
|---|---|
| a member state in the catalog | a write to the log that every node must pull, and that somebody must undo if the node never returns |
| list the node as down | it is not: it still takes writes, and it may hold the last copy of a shard |
| **list it with the slow nodes, in the leader's memory** | chosen: every pin carries that list already, and attempts use a listed node when they cannot do without it |

Only the leader remembers, so the node first hands the leadership over, and then repeats its notice four times a second. No safety rests on
any of this. If it all fails, the stop is the crash that it was before.

## Measured
Six nodes on a busy machine (load average 75 to 143). Three clients join and one inserts, all through a node that does not vote. In each
run the catalog's leader is stopped and started again, three times. SIGINT is the old behaviour. No statement failed in any run.

| | statements | median | slowest | attempts that failed | process gone after |
|---|---|---|---|---|---|
| no stop (a shorter run) | 1,024 | 15 ms | 0.08 s | 0 | |
| SIGINT, two runs | 745, 487 | 19, 31 ms | 3.2 s, 3.5 s | 236, 175 | 0.01 s |
| **SIGTERM**, two runs | 1,784, 1,749 | 16, 17 ms | **0.11 s, 0.46 s** | **0, 0** | 0.3 s |

`cluster down` sends SIGINT, since there is nobody left to spare: 0.25 s for 400 nodes.

## The wrong guess
The first version still had over 90 failed attempts in three restarts, and the notice was the suspect. The logs showed none at the stop,
and all at the *start*: a node reports to the catalog that it is back, and only then takes its seat, opens its shards and starts its
executor. Statements ran into it all that while. Now the leader lists a node as slow from its return until it says that it serves.

That extra message shifted the simulation's timing, and one seed then found an older fault. A COPY into a shard with three silent copies
failed with "node 4 is unreachable" instead of naming the shard: a write fails on two silent copies already, so the three were never avoided
at the same time. The error is now drawn from all nodes that failed the statement.
