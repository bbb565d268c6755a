# A restore doubled the names of keys and sequences

**Found by** an independent test of the operator's tools.

**Symptom.** After a table was renamed and restored with `--only`, two sequences were called `orders_id_seq`, and `setval` moved the wrong one. If the table owned a named sequence, the restore failed at its commit.

**Cause.** For the sake of old backups, a restore did not test names at all. And it tried to adopt a sequence that it had not made.

**Fix.** Only objects of the same restore may share a name. A key, an index hint or a sequence whose name the cluster has gets a free one. A refusal would have blocked the usual way to get a table back. A sequence that exists keeps its owner.

**Test.** `a_table_that_is_restored_beside_its_renamed_self_shares_no_name_with_it` in tests/whole_backups.rs.

**Cost.** None.
