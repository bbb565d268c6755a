# The files of one load

**The problem.** A coordinator of 128 MiB can describe about 22,000 uncommitted segments, and a load of 69 GB into 400 such nodes is one transaction. All figures here are worked out from the limits in the code, not measured.

**Wrong guess: that the data fills those segments.** 400 nodes have 1,600 shards, so 69 GB are 43 MB for each. That is a segment or two, and a load that the nodes read themselves stays far below the limit.
It is a client's `COPY` that meets it. That runs in rounds of 4 GiB, so that the rows kept for a retry are bounded, and every round ends a segment in every shard. The 14th round was refused, after 52 GiB.

| Option | Gain | Price |
|---|---|---|
| Hand segments to the catalog in pieces, and publish them in one step | No limit | A staged transaction hides whole tables. Hiding some segments of a table that others read needs new stored state, which moves, splits, repair and the log of commits must all follow. A stage's report would have to stream too |
| Stage `load --create` | Exists for restores | Only new tables, and no savepoint from which to fall back to the client |
| Larger rounds for all | One constant | Every large `COPY` keeps more on disk, and repeats more after a failure |
| **Double the rounds once half of the room is taken** | 13 rounds carry more than a terabyte, and leave fewer, larger files | Such a `COPY` keeps up to half of its rows on disk. If they do not fit, it goes on, but fails if a worker does |

**What is left.** The limit itself stays. It is now met when full segments reach it, or by a transaction of many statements that each write to every shard.
