# Files that only older snapshots read were never mended

**How it showed.** A transaction was open while a compaction replaced the files that it read. Three nodes then came back on old disks, one at a time, and the cluster healed after each.
The transaction got XX001, with the advice to restore the table from a backup, although the table was whole. Found by: an independent tester of the promises.

**Cause.** The scrub and repair went only through the segments of the latest version. The catalog records no loss of any other.

**Fix.** When it starts and every 20 seconds, a node looks for the files of replaced segments above the GC watermark of which it is a holder, and fetches those that are missing. Each pass of the scrub also reads them.
That takes no step in the catalog. The hint of XX001 now says to try a new transaction first.

**Test.** `a_file_that_only_an_open_snapshot_reads_is_fetched_again_if_it_is_missing_or_damaged` in [replaced.rs](../../crates/shards/src/tests/replaced.rs). It failed before.

**Still open.** A new replica gets none of these files, so a snapshot ends when all three nodes that it knew for a shard are gone for good. No row of the table is lost, and no answer is wrong.
Copying them would not be enough: a statement takes its owners from its snapshot's shard map, and would have to learn of later replicas. That was not tried.
`a_new_replica_gets_the_files_that_only_an_open_snapshot_reads` shows the missing copy.

**Cost.** One `stat` call for each replaced file every 20 seconds, and the scrub reads those files too. Not measured. A node may fetch a file that lies between two open snapshots, and that neither reads. No format changed.
