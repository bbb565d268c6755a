# An open transaction does not read new replicas (open)

**How it showed.** Two nodes of four were replaced, one at a time, and the cluster healed after each. Then a third was killed. A transaction that had been open all along got 58000, although two live nodes had its files.
A new transaction had the right answer. Nothing is lost, but a long backup or report can fail.

**Found by** an independent tester of the promises.

**Cause.** The owners of an attempt follow from the snapshot's shard map and the avoided nodes, and every node works them out for itself (`Assignment::new`). A replica that was made later is not in that map.

**Not fixed, and no fix was built.** An attempt would have to name substitute owners, which changes the wire format. A substitute must also be shown to have every file of the old snapshot,
and repair copies only the files that are listed now, not those that a compaction has replaced. A mistake there would turn an explicit error into missing rows.

**Test.** `repair::an_open_transaction_reads_replicas_that_were_made_after_it_began`, which is expected to fail.
