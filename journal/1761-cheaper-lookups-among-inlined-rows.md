# Cheaper lookups among inlined rows

**The problem.** A dashboard's join, with its share of the commits, took 23.5 ms of CPU at 11 GB. The floor is about 6 ms ([1581](1581-a-flat-profile.md)). **This gained only 4 to 13%.**

We took whole stacks, and charged each sample to the innermost module of ours. That showed costs which a list of functions spreads over Arrow and the allocator.

Both builds ran at the same time on one busy machine: 16 nodes and 1 GB each, 100 joins and 20 commits a second. The table has samples in the same 14 s.
Parsing and planning did not change, and had 623 and 571, so a difference of under a tenth is noise.

| change | samples before | after |
|---|---|---|
| Each shard's batches of inlined rows were filtered one by one, and its tail was decoded in all columns. Now the indexes give single rows, those of all shards are filtered together, and a tail is one buffer, of which only the needed columns are decoded | 355 | 225 |
| Every operator asks for its share of memory, which went through all accounts. So each statement cost more the more were running. While half of the pool is free and nobody was refused, the share is a subtraction | 123 | 5 |
| Picking rows makes one array of the ids that no file stores, and sizes its buffers once | 450 | 383: near the noise |
| A fetch joins its small batches | 101 | 59 |
| Digits in a list of values become the column's type without a cast | 62 | 21 |
| The size of a batch is counted without copying its arrays' descriptions | 58 | 26 |
| Voters check a commit's premises in the first pass only | 208 | 180: near the noise |
| An index touches the buckets of 32 keys before it searches them | 72 | 56 |
| Sets of keys are made only for many rows | 58 | 53: no gain |
| Bounds are tested only until one rules the rows out | 81 | 76: no gain |

| all together, one run each, side by side | before | after |
|---|---|---|
| that run, ms for each join | 19.2 | 18.5 |
| 150 joins and 30 commits, both starved of cores. The second build also has unrelated changes to scans and memory | 17.5 | 15.2 |

The leader also spent 0.5 to 1.3% of the cluster's CPU in finding that no waiter may have a ticket yet, all on its one thread for sockets. It now sees that at once. The gain was not measured.

**Wrong guesses.** We expected a quarter. Fewer frames were to make the wire's codec cheaper, and it had 251 samples before and 268 after.

**Not built.**

- *Remembered plans.* Planning is 4% of the CPU, binding 3% and parsing 2%. Nearly half of the last two is for the INSERTs' values, which no plan would spare. Rights, owners and estimates must be taken anew, so the gain would be under 5%.
- *One set of decoded rows for each table on a node*, instead of one for each shard. It would spare about 3%. But a join that takes one shard at a time would then pass over all of them in each turn.

What is left lies in every layer, even in wrappers of a few instructions around a stream. That suggests misses of the instruction cache. The machine had no counters to confirm it.

## What inlining costs elsewhere

| | measured | aim |
|---|---|---|
| The analysts' 22 queries at 11 GB, beside 50 commits a second against before any: operators' CPU, medians of three | 0.97 as a geometric mean, 1.04 as a median, and at most 1.25 | 1.3 |
| 5,000 single INSERTs in a transaction, µs each, best and median of seven | 171 and 303; before, 216 and 280; PostgreSQL 15, 56 and 77 | 3 times |

The first row flatters: the later runs also had more indexes, and one query fell to 0.48. The second is too noisy to show a gain. At 3.1 to 3.9 times, its aim is still missed.
