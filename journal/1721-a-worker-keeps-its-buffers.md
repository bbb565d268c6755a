# A worker keeps its buffers

**Problem.** jemalloc had 9% of Larkspur's samples. A batch's buffers have 32 to 128 KiB, which is beyond its threads' caches, so each takes an arena's lock and is split off and merged back.

| option | |
|---|---|
| Let jemalloc's caches hold 256 KiB, and collect them seldom | Its share stayed at 8.9%, as in [1564](1564-link-time-optimisation.md). A likely reason is that a thread flushes its cache before it sleeps, once it has moved a few megabytes, which is a few batches. |
| Give each operator buffers of its own | Not built. Arrow's arrays own theirs, and are freed far from where they were made. |
| **Lists of freed blocks in front of jemalloc, for workers only** | Chosen: `shardline/src/allocator/recent_blocks.rs`. |

It gained 3.4% of twelve queries, and 10% of query 01 ([1720](1720-a-flat-profile.md)). A thread keeps at most 2 MiB, a pool's threads together at most a 128th of the budget, and a sleeping thread nothing.
The peak of a node of 128 MiB stayed between 50 and 53 MiB.

**A wrong guess that crashed.** The first build used jemalloc's documented classes, four to a doubling, and its first query killed the node. The version that we link rounds large blocks to pages instead.
The classes are now steps of 4 KiB above 16 KiB, which is right under both rules, and a test asks jemalloc about every size.

The gain above was measured with the coarse classes, from 4 KiB on, and with jemalloc told to use them. Finer ones are hit less often where batches vary in size, and **their gain was not measured apart**.
jemalloc's share of the samples is still over 8%, so what was gained is probably the processor's cache.
