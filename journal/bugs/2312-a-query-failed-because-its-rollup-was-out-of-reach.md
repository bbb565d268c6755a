# A query failed because its rollup was out of reach

**Found by** an independent test of requests under faults.

**How it showed.** With the three nodes of a rollup's shard down, a query on a replicated table gave 58000 after 20 seconds. With `reuse = off` it was answered.

**Cause.** A failed node was never a reason to do without derived tables.

**Fix.** It is one once the failed nodes have all replicas of some shard.

**Test.** `derived::a_query_does_without_a_rollup_whose_shard_is_out_of_reach`.

**Cost.** A query that waits out such an outage then reads its base tables.
