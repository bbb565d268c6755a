# Upkeep must not yield to the overload that it ends

All figures are single runs at 1.1 GB, on four cores of a busy machine, with a build that is barely optimised above its operators. Trust their proportions only.

**The problem.** The harder mix at 18,000 an hour overloaded 48 nodes. Statements queued for 6 to 16 s, and the cluster did not recover in four minutes, although a query on a rollup cost 0.004 core-seconds against 0.16 to 0.45.

| seen | cause | change |
|---|---|---|
| 18 builds cost 1.3 core-seconds each, but took 16 s (medians). Shapes that had paid waited for up to 19 statements | Two builds at a time, among dozens of queries | Four at a time |
| A copy of `orders` was built for a shape that got a rollup too | Each statement paid for both | A statement pays for copies only if its shape is new, or has no good rollup |
| Queued statements ran at the old cost, after their rollup was there | Their snapshots were older than it | A queued query that only reads moves to the latest version, if its tables and the shards are exactly as they were |

The three were made together, and the run was not repeated on 48 nodes, so none has a gain of its own to show. The third has a test.

**Priority.** The first plan was to run all upkeep at a tenth of a user's weight, one statement at a time. But a refresh costs about as much as one statement without the table (0.21 core-seconds, against 0.07 to 0.9), and each reader
pays up to that while it waits. So refreshes and the builds of rollups together get the share of one user. Only copies, which save little for each reader, are built at the low weight. This is reasoned, and the rival was not run.

**Where the cost then goes**, on 16 nodes at 24,000 an hour for four minutes, with the shapes changing after two:

| core-seconds, as the adviser counts them | |
|---|---|
| 336 ad hoc queries | 44 |
| 378 of the seven shapes that got no rollup | 48, of which the top customers take 23 |
| 812 of the 15 shapes that got one | 59. Their rollups saved 141 |
| 16 builds | 26 |
| 18 refreshes | 6 |

So the mix cost 184 where it would have cost about 295, in a run that is mostly learning. Upkeep is small. What is left in a long run are the shapes that no rollup serves.
An earlier run of the same mix checked all of its 1,594 answers against DuckDB, and all were right.
