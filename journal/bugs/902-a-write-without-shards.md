# A write without shards

Found by: an independent tester of the operator's tools.

**How it showed.** In a new cluster of three, one node died, the other two were drained, and the dead one became `lost`. `CREATE TABLE AS` then failed with XX000, "index out of bounds". The node lived on.

**Cause.** Until a cluster has rows, its shards are laid out afresh over the active members. There were none, so there was no shard to send a row to.

**Fix.** A write to an empty shard map fails with 58000, and says to start a lost node or to add one. Either makes the map whole again.
Laying the shards out over draining nodes instead was not tried: they leave without a new layout, so a shard's range could change under its id.

**Test.** `a_new_cluster_whose_last_active_node_is_lost_refuses_rows_until_it_returns` in [forgetting.rs](../../crates/simulation/src/forgetting.rs). It failed before.

**Cost.** None. No format changed.
