# A view outlived a column of a detached partition

**Found by** an independent test of sessions.

**How it showed.** One transaction detached a partition and dropped a column, while another made a view of it. Both committed.

**Cause.** Readers were checked only for what was a table in the snapshot.

**Fix.** They are also checked for what was a partition.

**Test.** `a_column_of_a_detached_partition_is_not_dropped_under_a_new_view`.

**Cost.** None.
