# A correction of some thousand rows is inlined on a wide cluster

**The problem.** On 400 nodes with 1,600 shards, a transaction corrects 5,000 orders and their 15,000 lines every 20 seconds. Each left a segment and a deletion vector of both tables in most shards.
A hundred took `orders` from 1,600 segments to 9,766, and a minute with four wrote 3.7 GB.

**The model.** 128 nodes of 128 MiB on eight cores, with 512 shards and Larkspur at 0.3 GB, in memory-backed storage. A correction takes 1,600 orders, so a shard gets as many rows as at full size.
Counts are of the whole phase, with the merges and flushes that came within 8 seconds of its end. Single runs on a crowded machine, so the counts are sound and the times are rough. An idle cluster takes 0.4 cores.

| 16 corrections in 48 s | before | first design | as it stands |
|---|---|---|---|
| Files made | 122,640 | 8,017 | 3,832 |
| MB that each voter writes | 708 | 75 | 68 |
| A voter's file, MB, from 7 | 51 | 20 | 19 |
| Core-seconds: the leader, another voter | 12.8, 9.6 | 2.1, 1.2 | 2.3, 1.3 |
| Core-seconds of all, less the idle 20 | 155 | 21 | 25 |
| Packets, thousands | 534 | 109 | 103 |
| MB on the network | 533 | 317 | 303 |
| One correction, seconds | 0.6 to 1.1 | 0.2 to 0.3 | 0.2 to 0.3 |

The lines still waited for their flush when the later runs ended. By counting, it adds about 3,100 files and 15 MB on each voter, so files fall about 17 times and the voters' writes 8 times.

So a listing of a tiny file cost each voter 20 KB of writes, with its later merge, and the rows in it were about 1 KB. The state is keyed by shard, so each listing dirties leaves of its own: two when it is added, and four when it is removed.

**At full size,** on 400 nodes and 50 machines, with other changes beside this one, and on other machines than the run before:

| | before | after |
|---|---|---|
| Segments of `orders` and `line_items` that four corrections added | 4,334 and 4,330 | none yet |
| The same after 12 corrections before, and 17 with two flushes after | 8,408 and 8,404 | 6,400 and 6,400 |
| MB that all machines wrote, in 45 s at 40,000 joins an hour | 1,576 | 478 |
| The same at 6,000, in 45 and 40 s | 1,876 | 378 |
| One correction on the calm cluster, seconds | 1.5 | 1.7 |

No node passed 101 MiB. Far fewer tiny files are made, but about as many lie in a shard at a time, since a merge still waits for four.

A correction is no faster there. Its statements take 0.65 s, and most of the rest is the commit, whose twenty or so parts go through Raft one after the other.

**Options.** Only the first was built. The others fell on counting.

| | |
|---|---|
| **Inline it, and flush many at once** | The feed already brings each node just the rows of its replicas, so a reader pays for its share alone |
| A narrow segment in the large table | Every reader would fetch and filter every pending file whole: 400 times 300 KB for each correction, before its first scan |
| Smaller listings, or one sync for each node | The cost is leaves and files, not bytes. 6,400 files on three nodes each would stay |
| Keep the temporary table out of the catalog | It was already one narrow file. The guess that it left a segment in each shard was wrong |

**What it took.** Each of these was a cliff that the longer limits would have opened.

- *Raft.* A table's rows are divided into changes of 192 KB, which travel as the parts of a commit. The state machine joins them.
- *The feed.* A voter decoded a whole commit for each node that pulled it. In parallel loads of small tables that was already 43% of its blocking threads. A commit over 64 KB is now stored in 256 slices by hash, of which a node among 400 needs about 14.
- *A node's cache* forgot commits at the GC watermark, and forgot all whenever one update left them out. Every shard would then have asked a voter for minutes of commits. It now keeps them until their flush, and asks only for gaps.
- *The flush.* One node would have held 40 MB and made 3,200 files. It gives each 64 shards to one of their replicas, which reads its range from a voter. The sum of their rows is checked against the catalog's count.
- *Reading one's own rows.* They go to all nodes with each stage, which would be 400 times some megabytes. Such a statement first has them made into files, by ranges too, and so pays about what it paid before.
  Tables with unique keys read their new rows after every write, so they keep the old limit.
- *Busy keys.* The longer wait assumes an even spread. A commit with more than 256 KiB in one 256th of the hashes makes files. A node whose share passes the old threshold tells the flusher, which then goes by the old rule.
- *Waves.* Each wave of a long statement would have kept the whole allowance, so those keep the old one.
- *Scans.* See [4131](4131-inlined-deletions-of-merged-rows.md).

**Wrong guesses.** We took an order for 300 bytes, and it counts 866. The first design went by that plain size, and the real correction, at 5.6 MB, would have missed its limit of 5.3.
Yet it takes only 3.7 MB of memory, since long rows stay compressed, while rows of one number take four times what they count. So a long commit is limited by its memory.
And 16 MiB for a table would have gathered only three corrections, so that limit now grows with the shards.

**What it costs.** Nothing below 128 shards, but that a commit over 64 KB is stored in slices. On a wide cluster, rows stay on the voters' disks alone for up to five minutes, and the statistics lack them for as long.
A voter holds a commit in memory while it applies it, which is up to 6 MiB. The leader sends each row to four voters, so near the limit it sends more bytes than the listings took.

| Near the limit of 4 MiB on the model, one run each: before, after | core-seconds | files | MB on the network | MB that a voter writes | seconds |
|---|---|---|---|---|---|
| Six corrections of 4,000 orders | 51, 24 | 43,325, 6,051 | 252, 229 | 186, 75 | 0.7, 0.45 each |
| 32 `COPY`s of 1.4 MB, eight at once | 61, 51 | 33,024, 15,755 | 281, **403** | 361, 310 | 6.6, **7.0** |

Those `COPY`s outran the flush, and some wrote files. The fullest process then had 8 MiB more than before.

**Left open.** The bytes on the network fell by less than half. By counting, about half of the rest is the temporary table's file, which every node fetches to find its few rows.
Tables with unique keys or partitions gain only the rarer flushes. They need the check of keys to send each node just its own rows.
