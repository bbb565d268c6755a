# ANALYZE of a replicated table failed through a full node

**Found by.** An independent test of faults.

**How it showed.** It tried for 20 seconds and got 53100, although a query of the table worked there.

**Cause.** Every attempt read the table on the coordinator, which could not fetch its file.

**Fix.** After such a failure another node reads it, as for a query.

**Test.** `a_node_whose_disk_has_no_room_for_a_replicated_table_has_another_read_it` in `tests/scarcity.rs`.
