# Compaction undid the pruning, and only at full size

**Problem.** Looking for the CPU of scans, we printed the dates in each row group of one shard of the 400-node cluster. Four of the five groups of
orders spanned between 18 months and three years, so a filter on dates, or a join's range of keys, ruled out almost nothing.

**Cause.** The load ran as 16 COPYs at once, each with ten weeks of orders, about 2,300 rows a shard. Sixteen segments start a merge. Journal 121 merges
neighbours in the order of their row ids to keep rows in order of time, but COPYs that start together get their ids in any order, and a row group
took in three or four of them. On 16 nodes the benchmark uses fewer COPYs, nothing is merged, and no profile there could show it.

| Option | |
|---|---|
| Leave such segments alone | Prunes as well and saves the rewrite, but a scan opens 64 files on each node instead of 4. Reasoned. |
| Sort the segments by their bounds first | Someone must choose the column, and a group still spans eight months. Reasoned. |
| Bounds for small pages within a group | A new index, and old files would gain nothing. Reasoned. |
| **End a row group where a write of at least 1,024 rows ends** | Chosen. The stored ids say where, so later merges and splits keep the same places. |

Only the first half of a segment's chunks may go to such short groups. Otherwise a segment could be full while still small enough to be merged, for ever.

## Measured
16 nodes and 2.76 GB, loaded in 16 shuffled parts to get the same layout, on a machine with several times more work than cores. Query 7 now gets 2.6 of
7.2 million line items from its scan. Over queries 2, 4, 7, 9, 12 and 17, one profile each had 20,620 samples before and 18,760 after, and the scans' share
fell from 22% to 17%. **We had expected much more.** Query 4's plan did not use the range of its orders, query 2 is mostly fixed cost, and the filters had
already dropped the rows before they reached anything dear. Orders now come in batches of 2,300 rows, not 8,192.

## The bulk load
The rewrite is 6 to 7% of the CPU of that load. Merges of over 512 KiB now wait while a write runs on the node, until they have 48 segments. So they come
just after the load, and the cluster is not idle then. With that, 69 GB loaded on 400 nodes in 287 s on a busy machine, where it had taken 296 on a quiet one.

Each COPY passes through one thread of its coordinator, so we also looked at that thread. The CSV has JSON with a doubled quote every few bytes, and both
the search for line ends and the splitting into fields stopped at each. Now the first counts quotes, and the second copies without a branch.

| share of all nodes' CPU, one load each | finding lines | quoted fields | all, core-seconds |
|---|---|---|---|
| before | 5.7% | 4.4% | 143 |
| **after** | 1.1% | 1.7% | 136 |

The rest is flat. Statistics take 14%, mostly to sample, pack and merge 1,000 rows on every node for every COPY.

## Small loads beside queries
On 400 nodes a query had cost 10 core-seconds with loads and a rebalance, and 7.8 without. We suspected the small segments. On 16 nodes, with the same rows for each node:

| | measured | at 400 nodes and 100 queries a minute, reckoned |
|---|---|---|
| three tiny segments in every shard of both tables | scans' share of six queries 18.0% → 19.6% | 2% at worst |
| one minute's load | 16 to 42 ms of CPU a node, much of it in syncing files | 0.1 to 0.2 core-seconds a query |
| the merge after every third load | about 70 to 100 ms a node | about 0.1 |

That explains about a fifth of the difference. The rest is not explained. That run also had 445 nodes after its rebalance, each of which builds every broadcast.
But all nodes began the same merge within two seconds, which together is as much work as the heaviest query, and 800 commits. A node now rests 50 ms for each
member of the cluster between rounds, so 400 nodes spread them over 20 seconds. This was reasoned, not measured.
