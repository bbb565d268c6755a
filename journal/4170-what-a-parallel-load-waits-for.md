# What a parallel load waits for

**Problem.** Larkspur at 69 GB, loaded from 50 machines into 400 nodes with 1,600 shards, took 169 s on one cluster and 241 s on another, against a limit of 12 s ([3040](3040-where-the-time-goes.md)). The cores were idle for over half of it.
[3244](3244-where-the-time-goes-with-even-groups.md) could not explain half of the loaders' time.

**The answer: they waited for their commits.** A statement's time in `shardline.history` ends before its commit, which is why nothing showed it. Rounds, commits and publications of statistics now log their times at the level `debug`.

## On the 50 machines, before

The 241 s, from the statements' history and from each thread's CPU every two seconds. The loaders ended between 113 and 241 s, after 9,500 s together.

| | |
|---|---|
| COPYs running | 2,700 s |
| COPYs queued for tickets | 1,450 s |
| The rest, which is commits and the COPYs too short to be among the 400 slowest | 5,300 s |

| seconds | what was being loaded | cores busy in the nodes and tunnels, of 100 | the threads that apply and serve the catalog, on each voter |
|---|---|---|---|
| 0 to 48 | `orders`, three quarters of the bytes | 29 to 44 | under 0.2 of a core |
| 48 to 128 | the other facts | 22 to 37 | 0.3 to 0.7 |
| 128 to 241 | nine small tables | 14 to 34 | 0.6 to 0.8 |

Those threads took turns under one lock, so one core was their limit. There were about 500 COPYs, and nearly each left a segment in every shard: some 750,000 listings, which merges then removed again.

## A model

128 nodes of 128 MiB with 512 shards on eight cores, 4 GB, and 50 loaders with one connection each. It took 114 and 99 s. It is bound by its cores, and a voter shares one with 15 nodes, so its counts say more than its times.

| one COPY among many, mean seconds | `orders` | `customers` |
|---|---|---|
| queue | 7.8 | 0.2 |
| parsing, dealing, writing, copies and syncs | 6.5 | 0.8 |
| commit, which was alike for all tables | 3.5 | 3.5 |
| waiting for statistics, likewise | 0.1 | 0.1 |

A commit without any segment took 2.1 s, so they stood in a line. Merges made 3,772 commits beside the loads' 540.

A voter's state machine by itself, with 400 members and 1,600 shards in memory-backed storage. Each of three tables gets 24 loads, is merged, and is collected. A fifth of the nodes pull from it.

| µs for each segment | add | serve the feed | remove | serve the feed | collect | all |
|---|---|---|---|---|---|---|
| as it was | 36 | 12 | 25 | 7 | 14 | 94 |
| with a cache of 8 MiB instead of 2 | 36 | 10 | 24 | 6 | 14 | 90 |
| with a commit's segments in the order of their shards | 29 | 11 | 26 | 7 | 15 | 88 |
| that, with a cache of 256 MiB | 21 | 7 | 24 | 5 | 11 | 68 |

While small COPYs were inlined, 43% of those threads' samples were the feed, which decoded each whole commit again for every node. Such commits are now stored in slices.

## The changes

**In the benchmark's loader.** Each part took a slice of every table, so 50 parts made 50 COPYs for each. Now the large tables stand in a row, weighed by their first chunks, and each part takes an equal stretch. The small ones go round, whole. `shardline load` already sends a table in one COPY for each 4 GiB, and is unchanged.

| the model, on the old engine | seconds | core-seconds | segments written | commits of merges |
|---|---|---|---|---|
| a slice of every table | 114, 99 | 696, 643 | 165,000, 174,000 | 3,772, 3,419 |
| **stretches** | 37, 32 | 221, 193 | 28,000 | 1,283, 958 |

That makes the job easier, and not the engine faster. The rest is for any user's loads.

1. **A voter's reads and its commands no longer exclude each other.** A write works on a copy of the state, which shares all that is large, and takes the lock only to commit.
2. **A commit lists its segments by shard,** and a removal looks its listing up once in each pass, where it took three lookups.
3. **A COPY that finds no short ticket also queues among the loads** ([4171](4171-tickets-and-turns-of-loads.md)).
4. **A table is not merged anew in each gap.** Clients go through the tables at their own pace, so a table's loads come for minutes, and each pause of half a second set off 400 merges. The first pause still does, since it is usually the end ([3020](3020-merges-at-the-end-of-a-parallel-load.md)). After that it takes 15 s, or 2 s without any load.
5. **More parts of commits are in Raft at once** ([4172](4172-two-proposals-at-a-time.md)).

## What they gain

| | the old loader | the new loader |
|---|---|---|
| 50 machines, the old engine | 241 s | not run |
| 50 other machines, with 1 to 4 and the inlining of small COPYs | not run | **107 s** |
| The model, fully optimised: the old engine | 63 s, 387 core-seconds | |
| The same, with 1 to 4 and the inlining | 67 s, 399 core-seconds | |

Each is one run. **The model shows no gain from the engine.** Its cores are full, and these changes mostly remove waits: the commits of loads with segments took 0.7 s each there, where they had taken 2.4 to 3.5 in a slower build.
An earlier run with 1 to 4 alone took 111 s against 99 and 114. More loads at once spread the loaders further apart, so fewer small COPYs found their table still narrow, and merges made 4,338 commits. So change 4 has a test, but no measured gain.

With all five changes and the new loader, the model took 39 s and 211 core-seconds in the slower build, against 37 and 32 s on the old engine. Its loads took more turns, and so wrote 39,000 segments instead of 28,000.

In the run of 107 s the nodes used 2,400 core-seconds instead of 5,600, and sent 26 GB instead of 52. No node passed 93 MiB with up to 48 loads at once. Half of the loaders had ended after 63 s, and 90% after 85.

## What stands in the way

| | the measurement, in the run of 107 s |
|---|---|
| Commits queued at the leader. Change 5 came after this run | All but three loaders of large tables had sent their rows after 62 s, and those of `orders` ended up to 20 s later. One loader had all nine small tables, at about 10 s each, which is why they now go round |
| The leader's machine also deals out a load, and holds as many shards as any | Its COPY took 101 s, where the others took at most 70. The threads of the catalog ran for 0.4 s of each second there, and waited for a core for 1.2 |
| One thread deals out each COPY, and CPU for a row | 2,400 core-seconds are 24 s of all cores. While all loads ran, the nodes used 55 of 100 cores |

## Not built

| | |
|---|---|
| No merges until all loads have ended | It moves two fifths of the voters' work behind the load, and the first queries would open 50 segments in each shard |
| Narrow segments for small COPYs into large tables | Every node would fetch and filter them until one node had spread them. Inlining writes of some megabytes serves the same COPYs, and corrections too |
| Fewer publications of statistics | There were 179 of 28 KB, and COPYs spent 5% of their time on them. The first queries need the last one |
| A larger cache on the voters | See above: 8 MiB gain nothing, and a small node cannot spare more |

**Wrong guesses.** That the statistics, which go to every node, were the voters' traffic. That the voters' small cache was the cost of a listing: with all pages in memory it is still 68 µs.

That with 48 loads a node's fair share of memory would leave the dealer frames of two rows. We built a floor for its buffers, and then counted: with 48 loads and 14 million rows, each buffer had 10,500 rows without the floor too,
since writers hold their rows encoded. It was taken out ([the patch](rivals/4170-a-floor-for-dealing.patch)).
