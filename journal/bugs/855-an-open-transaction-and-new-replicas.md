# An open transaction did not read new replicas

**How it showed.** Two nodes of four were replaced, one at a time, and the cluster healed after each. Then a third was killed. A transaction that had been open all along got 58000, although two live nodes had its files.
A new transaction had the right answer. Nothing is lost, but a long backup or report can fail.

**Found by** an independent tester of the promises.

**Cause.** The owners of an attempt follow from the snapshot's shard map and the avoided nodes, and every node works them out for itself (`Assignment::new`). A replica that was made later is not in that map.

**A wrong belief kept it open.** We thought that a substitute owner must be shown to have every file of the old snapshot, or rows could be missed. It need not: a scan reads the listing of its own version, and fetches each file that it lacks, or fails.

**Fix.** When all of a shard's replicas are gone or have failed the statement, the coordinator adds those of the latest version to its snapshot's map, and the attempt's terms name them.
Always using the latest map was simpler, but during a rebalance every open transaction would have fetched the files that a split had replaced.
A new replica also fetches the files that only older snapshots read, if one of their holders has left the shard.

**Tests.** `repair::an_open_transaction_reads_replicas_that_were_made_after_it_began`, and `a_new_replica_gets_the_files_that_only_an_open_snapshot_reads` in `shards`.
