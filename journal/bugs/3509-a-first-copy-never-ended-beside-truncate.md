# A first copy never ended beside TRUNCATE

**Found by** an independent test of connectors.

**How it showed.** A job emptied a small published table more often than the copy of a large one took, and each attempt was thrown away.

**Cause.** A table was locked only when its copy began, long after the snapshot.

**Fix.** All tables are locked right after the snapshot, and checked before anything is copied. They cannot be locked before it: a waiting TRUNCATE has an xid, for which the new slot would wait. Each lock is in a savepoint, the largest table's outermost, and the smallest is copied and freed first.

**Test.** `subscriptions::progress::a_first_copy_ends_beside_truncates_and_a_large_update_beside_local_writes`.

**Cost.** A TRUNCATE on the source waits for the copies of its own and all smaller tables. Before, it waited from its table's copy to the end of all.
