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

**In the benchmark's loader.** Each part took a slice of every table, so 50 parts made 50 COPYs for each. Now the tables stand in a row, weighed by their first chunks, and each part takes an equal stretch. `shardline load` already sends a table in one COPY for each 4 GiB, and is unchanged.

| the model, on the old engine | seconds | core-seconds | segments written | commits of merges |
|---|---|---|---|---|
| a slice of every table | 114, 99 | 696, 643 | 165,000, 174,000 | 3,772, 3,419 |
| **stretches** | 37, 32 | 221, 193 | 28,000 | 1,283, 958 |

That makes the job easier, and not the engine faster. The rest is for any user's loads.

1. **A voter's reads and its commands no longer exclude each other.** A write works on a copy of the state, which shares all that is large, and takes the lock only to commit. At most two reads of the feed run at once, so that 400 of them cannot queue ahead of the log's next write.
2. **A commit lists its segments by shard,** and a removal looks its listing up once in each pass, where it took three lookups.
3. **A COPY that finds no short ticket also queues among the loads** ([4171](4171-tickets-and-turns-of-loads.md)).
4. **A table is not merged anew in each gap.** Clients go through the tables at their own pace, so a table's loads come for minutes, and each pause of half a second set off 400 merges. The first pause still does, since it is usually the end ([3020](3020-merges-at-the-end-of-a-parallel-load.md)). After that it takes 15 s, or 2 s without any load.
5. **The node that deals the rows out keeps its buffers** ([4172](4172-memory-for-dealing.md)).

## Not built

| | |
|---|---|
| No merges until all loads have ended | It moves two fifths of the voters' work behind the load, and the first queries would open 50 segments in each shard |
| Narrow segments for small COPYs into large tables | Every node would fetch and filter them until one node had spread them. Inlining writes of some megabytes serves the same COPYs, and corrections too |
| Fewer publications of statistics | There were 179 of 28 KB, and COPYs spent 5% of their time on them. The first queries need the last one |
| A larger cache on the voters | See above: 8 MiB gain nothing, and a small node cannot spare more |

**Wrong guesses.** That the statistics, which go to every node, were the voters' traffic. That the voters' small cache was the cost of a listing: with all pages in memory it is still 68 µs.
