# A transaction lost sight of its own writes after a split

**Found by** an independent test of long commits.

**Symptom.** A transaction began, the cluster grew, and the transaction then updated 5,000 rows. It saw 119 of them changed. A second `UPDATE` committed 304,881 rows where the table had 300,000.
On 32 nodes that took only plain use. Release 0.9 has it too, but only when the coordinator's disk is full.

**Cause.** Before a transaction reads its inlined rows, it may have other nodes turn them into files. Those nodes cut the files by their latest shard map. After a split, the files were listed under shards that the transaction's snapshot does not have, so its scans passed over them.
[Long commits](../4130-long-commits-on-wide-clusters.md) made that the usual path.

**Fix.** A node that writes files for another's transaction uses exactly that transaction's snapshot (`shards/src/errand.rs`), as the coordinator itself does.

**Test.** `a_transaction_from_before_a_split_reads_and_changes_its_own_long_writes`.

**Cost.** None.
