# Files that only older snapshots read were never mended

**How it showed.** A transaction was open while a compaction replaced the files that it read. Three nodes then came back on old disks, one at a time, and the cluster healed after each.
The transaction got XX001, with the advice to restore the table from a backup, although the table was whole. Found by: an independent tester of the promises.

**Cause.** The scrub and repair went only through the segments of the latest version. The catalog records no loss of any other.

**Fix.** When it starts and every 20 seconds, a node looks for the files of replaced segments above the GC watermark of which it is a holder, and fetches those that are missing. Each pass of the scrub also reads them.
That takes no step in the catalog. The hint of XX001 now says to try a new transaction first.

**Test.** `a_file_that_only_an_open_snapshot_reads_is_fetched_again_if_it_is_missing_or_damaged` in [replaced.rs](../../crates/shards/src/tests/replaced.rs). It failed before.

**New replicas** get these files too: see [855](855-an-open-transaction-and-new-replicas.md).

**Cost.** One `stat` call for each replaced file every 20 seconds, and the scrub reads those files too. Not measured. A node may fetch a file that lies between two open snapshots, and that neither reads. No format changed.
