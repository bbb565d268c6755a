# Packs stay open, and what else was tried for cold nodes

**Problem.** On 400 nodes Larkspur takes about DuckDB's CPU, and the aim is 0.6 of it. We looked for a whole class of costs to remove, and found none. **What was kept gains 2%.**

## The profile

400 nodes of 128 MiB with 17 GB, at a812e062. These are shares of the weighted mix, from the stacks of twelve nodes of the replica group, on a crowded machine. The rows overlap.

| | % |
|---|---|
| Scans, without their set-up | 16 |
| of those, opening files and looking at their times | 2.7 |
| Setting scans up: listings, bounds and conditions | 3 |
| Building joins' tables, with the decoding of their input | 11 |
| of those, merging the sorted runs of two shards | 1.7 |
| Probing | 10 |
| Aggregation | 7 |
| Routing, encoding and decoding rows | 10 |
| The I/O thread | 13 |
| Workers that write to sockets | 4 |
| The allocator, from hundreds of callers of which none has 1% | 11 |
| Page faults | 5 |
| The meters' clock, and the backstop's looks | 2 |

An idle node wakes 34 times a second. Waking and sleeping are two fifths of its samples, and no task has more than 6%.

## What each change gains

One build had a switch for each, which all nodes read from a shared page ([the patch](rivals/3021-switches.patch), against f0327467). On 32 quiet EPYC cores, each query ran under all variants in random order, five times, each after a run to warm up.
Figures are the medians of the ratios to the unchanged build, less idle upkeep. The answers were equal. Single queries vary by 5%, and the means by about 1%.

| change | weighted mix | geometric mean | |
|---|---|---|---|
| **The last four packs stay open for scans** | 0.980 | 0.981 | kept |
| Scattered reads of tables over 256 KB are prefetched, 512 keys at a time | 0.989 | 0.989 | dropped |
| The same for a hash table's entries too | 1.003 | 0.992 | dropped |
| A lone client's shuffles to a few nodes go to the same ones each time | 0.994 | 0.994 | dropped |
| A node's only worker keeps its allocator's caches until it has been idle for a second | 0.991 | 0.983 | dropped: a node holds some megabytes more |
| Packs, prefetches, the same receivers and the kept caches together | 0.958 | 0.961 | |
| Colocated joins take twice the rows in a turn | 1.000 | 1.012 | dropped |
| A scan passes batches of 512 rows on without joining them | 1.018 | 1.000 | dropped |
| Pairs cost half as much again in plans | 0.989 | 0.994 | dropped |
| The meters read the true clock every 2 ms instead of 0.2, and the backstop looks every 8 ms instead of 1 | 0.961 | 0.980 | not taken |

One shard in each turn, which spares the merging of runs, cost query 01 16% more on a crowded model of 48 nodes.

The last row is the best lead. But the backstop guards the budget, and the meters tell slow nodes, so each needs a rule and tests of its own. We did not time the two apart.

**Open packs.** After a parallel load, a small node has nearly all of its segments in one or two packs, and opened that file again for each segment. It still asks the open file for its links and its time of change, so a pack that was deleted, replaced or
written to is noticed as before. One whose folder was renamed is read on, with its checksums, until the check of names finds it missing. A pack is closed with its last segment, so its room comes back. Tables with files of their own gain nothing.

**Wrong guess.** Query 16 takes 25 to 45 ns to probe a bitmap of 930 KB, nearly all of it at the gather instructions. In a loop written in C, on 137 processes, a gather took 3 to 5 ns and prefetching nearly halved that. In the query it gained nothing (1.02).
So the loop does not show what the query waits for, and we do not know what that is. These machines have no counters of cache misses.

## The bytes that a812e062 added

[2962](2962-timings-of-a812e062.md) saw 494 MB on loopback during the queries, where 2668466f had 333. The benchmark counts each query's first run, and that is when nodes fetch the files of [narrow tables](2641-small-tables-are-narrow.md).

| query | first reads | file, KB | times 137 nodes, MB | its first run over its third, MB |
|---|---|---|---|---|
| 02 | stores | 97 | 13 | 13 |
| 04 | brands | 111 | 15 | 15 |
| 12 | promotions | 486 | 67 | 66 |
| 15 | suppliers | 277 | 38 | 38 |
| 17 | devices | 235 | 32 | 32 |

The first two were seen in a second pass over the queries, probably since those tables' rows were still inlined during the first. That is 164 MB, and the other runs of all 22 queries take 320. So it is paid once for each file and node, and is no upkeep. A node fetches all columns, though these queries read two or three. Nothing was changed.
Reading such a table on one node and broadcasting it, until that has cost as much as the files would, would bound the loss.

## What stands in the way

Of query 02's 260 ms, 137 nodes each spend about 2 ms on 3,000 rows and ten operators. With three replicas no fewer nodes have all the rows. Two changes of the design are left, and neither was built.

| | for | against |
|---|---|---|
| Two shards for each node of a wide cluster, instead of four | Half the segments of every load and scan. By the profile, about 7% of the mix | A lost node's heirs get half as much work again instead of a quarter, and a ninth more nodes would split all shards |
| Profile-guided optimisation of the package | 12% in an earlier trial | Two full builds, and no gain for `cargo build` |
