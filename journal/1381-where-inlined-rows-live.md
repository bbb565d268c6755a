# Where inlined rows live, and how scans read them

**The problem.** Inlined rows ([1380](1380-a-small-commit-writes-no-file.md)) must stay right through splits, moves, old snapshots and compaction. A scan must not pay for each of thousands of commits,
and a node of 128 MiB cannot hold them all. The options below were weighed by counting, and only the chosen ones were built.

| question | chosen | rejected |
|---|---|---|
| What names a commit's rows? | Its table and version. Each run of rows has its key's hash, and a shard takes those in its range. Splits and moves do nothing | A list for each shard. Every split would rewrite it, and a commit would touch up to 65 lists in place of five |
| Who has them? | The voters, on disk. The feed brings a node those of its replicas, as a bounded cache that knows since when it is complete. A scan asks a voter for the rest | Every replica, on disk. That is three more writes for each row, and a move would have to copy them |
| Who flushes? | One node flushes a whole table, and its home shard's other replicas step in after 10 and 20 seconds. One number for a table says what is flushed | Each shard for itself. That takes a mark and a commit for each shard, and a split in between would have to divide the mark |
| How are they scanned? | Each shard's commits are decoded once, into large batches in the order of their versions. A snapshot takes a prefix | A batch for each commit, which has about one row for a shard |
| How are inlined deletions applied? | As an exact condition on the row's id, which runs before any condition that could fail. So a deleted row raises no error | A deletion vector in memory for each segment. Compaction changes the segments, and the ids outlast it |
| How are two deletions of a row found? | The leader compares ids in the table's log ([1382](1382-the-log-of-commits.md)). Against a vector it has only bounds, and then the writer compares and tries again | Asking the replicas at each commit, which is another round |

Rows get their ids when they are written, and a flush keeps them. So a DELETE that spans a flush names the same rows before and after it.

A flush names the range of versions that it has read, and its counts. The catalog refuses it if the range's start has changed, as after a TRUNCATE or a rival flush.
It carries the time of the last write over to the table's size, so an inlined write breaks a premise even once it is flushed, and a flush breaks none.

**Room for keys.** Each run has its key's hash, and the log has each commit. So the leader can compare inserted keys as it compares deleted ids.

**A weakness.** A large DELETE must have compared every inlined deletion within its bounds. A steady stream of those can make it fail with 40001 although no row is shared.
