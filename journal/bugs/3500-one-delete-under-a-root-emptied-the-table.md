# One delete under a partitioned root emptied the table

**Found by** an independent test of connectors.

**How it showed.** Each partition had its own primary key, and the root had none. After a delete of one row on the source, all 1,000 were gone here, and the state was `streaming`.

**Cause.** pgoutput logs a change with the partition's replica identity, but describes the table by the root's. The empty identity became a join without a condition.

**Fix.** A change is read by the identities of the partitions that the stream has described, and by the values that its old tuple has (`identity.rs`, journal 3500). One that names no column stops the subscription.

**Test.** `subscriptions::identities::a_change_is_read_by_the_identity_of_its_partition` and `a_key_that_two_partitions_have_stops_it_even_if_one_of_the_rows_is_new`.

**Cost.** If a key holds only within a partition, a change of a row that the same round has inserted takes a statement of its own.
