# Sharing CPU, memory and spill by tenant

**Problem.** Tickets went to users in turn, but cores and memory were shared by statement, and spill space by nobody. With one user's twelve shuffled self-joins of 18 million rows on
16 nodes of 128 MiB and a spill quota of 64 MiB, another user's colocated join failed with 53100. Each of them ran alone.

## Options

| Question | Options | Chosen |
|---|---|---|
| CPU | A pool of threads for each tenant: stacks and caches that a small node cannot pay for. A permit for each poll: a turn of minutes keeps it. Virtual time, where a task that is ahead passes its turn. | The last. It holds nothing, so it cannot deadlock. Only heavy statements have it, so a short one pays one look at its account for each task. |
| Memory | Weights for each account. Two levels. | Two levels, scaled so that a single user's statements together weigh what they did before. |
| Admission | Trust the plan's bytes. Count nothing, and run failures again. | Both. The estimate spaces out large statements, and a failure that others caused goes back into the queue. |
| Who says that others caused it? | The leader, which knows who ran. The node, which knows who held what. | The node. A query that is too large on an idle cluster fails as soon as it did before. |

Only the chosen ones were built, and they were measured together.

## Figures

Single runs on a machine with a load of 100 to 500, and a build that was optimised only in its operators. Four nodes of 128 MiB and one thread, 96 MiB of spill, 4.5 million rows. One heavy query takes 2.2 s.

| The other user's query | Median alone | Beside twelve | Slowest 1% alone | Beside twelve | The twelve took |
|---|---|---|---|---|---|
| a short join | 28 ms | 30 ms | 61 ms | 149 ms | 36 s |
| a scan | 0.36 s | 0.81 s | 1.5 s | 1.3 s | 42 s |
| a join that needs memory | 0.46 s | 1.2 s | 0.53 s | 7.2 s | 82 s |

None failed. The last row misses the aim of three times by far: the two queries cannot both fit, so one waits for the other, and 22 attempts were thrown away.
Nothing takes spill space back from the tenant who has most, and a failure teaches the queue nothing about the statements behind it. Those are the next steps.

`bench --beside hog,burst` at 1.1 GB on 16 nodes: 67 heavy queries took 0.80 times their sum, and all were right. The other user's slowest of a dozen queries took 3.8 to 4.7 times as long.
At that size the "heavy" queries take 0.2 s and are probably admitted as short, and those still share the cores by statement.
On the four nodes, 24 spilling joins at once all succeeded in 129 s, while one took 3.7 to 4.7 s just before. That is 1.15 to 1.45 times their sum.

## What failed

- **A task that yields is not woken until all others have had a turn.** Counting only woken tasks as ready would leave the tenant with one task waiting for the other's eight. So a yield counts as ready.
- **Tries were counted when a ticket came.** Statements that ran out of memory while they were planned never got that far, and four of them started again 70 times each. A statement now waits before it plans.
- **Short statements waited for memory too.** A test with 32 very wide plans then took 41 s, against under 14 s, since the waiting ones kept their syntax trees. They now fail as before.
- **"Others hold the spill space" was the only excuse.** Seven of twelve still failed with the whole quota to themselves: beside another query they had half of the memory, and so spilled more.
  That counts now, and from the second try on other users' heavy statements wait too, for at most ten seconds.
