# A small commit writes no file

**The problem.** `shardline bench --workload live` reached 24 commits a second with nothing else running. Each transaction has about 7 statements, 65 rows and 5.2 KB of text.
It took 430 ms of CPU, moved 455 KB and left 175 files, because every statement wrote a Parquet file for each shard that it touched, and synced it on three nodes.
The target is 1,000 a second, at ten times the bytes of the text.

**The roofline**, for 1,000 a second on 16 nodes with five voters:

| | least | why |
|---|---|---|
| syncs | one at a time on each voter | A sync took 0.07 to 7.6 ms here. Commits that arrive during one share the next, so a sync bounds the wait and not the rate |
| bytes | about 30 KB each | 5.2 KB of text, and 3.3 KB of rows to the leader, to four followers and to three replicas. The reads of UPDATE and DELETE come on top |
| the leader's network | 20 MB a second | One copy in, and four out, and its share of the feed |
| CPU of the commit itself | 0.14 to 0.26 cores | The prototype below |

So nothing physical is near. What costs is the statements, the voters' B-tree and the feed ([1383](1383-what-a-small-commit-costs.md)).

**The options.**

1. *Inlining.* The coordinator keeps the rows, and they travel in the commit record.
2. *A log on each replica.* The rows go to their replicas, whose syncs are shared, and then the catalog commits a record that names them. It takes the rows off the leader.
3. *One file for a transaction, in place of one for each statement.* Not built: each statement here writes another table, so it saves few files.

`prototypes/replica_logs.rs` in `7cfa18e5` has the critical paths of the first two, with real sockets and syncs and nothing else. The ranges are of three runs with 16 nodes, on a busy machine.
The counts are sound, and the times are rough.

| for each transaction | inlined | logs on the replicas |
|---|---|---|
| messages | 10 | 42 |
| bytes | 17,025, without the feed | 12,345 |
| 1 writer: syncs | 4.6 to 5 | 21 |
| CPU, µs | 333 to 531 | 1,888 to 4,337 |
| median wait, ms | 0.37 to 0.48 | 1.7 to 9.9 |
| 32 writers: syncs | 0.46 to 1.15 | 5.8 to 6.3 |
| CPU, µs | 138 to 255 | 911 to 1,661 |
| transactions a second | 1,723 to 8,780 | 677 to 2,504 |
| 32 writers, and 2 ms more for a sync: syncs | 0.33 to 0.36 | 3.4 to 3.6 |
| CPU, µs | 174 to 291 | 954 to 1,472 |
| transactions a second | 1,391 to 3,728 | 615 to 1,347 |

**The decision.** Inlining. 65 rows reach nearly every node, so the logs make each commit wait for the slowest disk of the cluster, and then for Raft as well. They would also need their own repair,
moves and splits. They win on bytes, by about two to one with the feed, and would win overall once the leader's network is the limit. Larger writes therefore stay files
([the bounds](../docs/transactions.md#small-commits)).

**What it gave.** [1383](1383-what-a-small-commit-costs.md) has the figures of the whole system.

**What it costs.** Until a flush, rows are on a majority of the voters' disks. With three voters, that may be two disks at the moment of the acknowledgement, where a file had three.
