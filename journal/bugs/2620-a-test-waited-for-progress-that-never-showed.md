# A test waited for progress that never showed

**How it showed.** `a_death_in_the_middle_of_a_change_leaves_the_old_table_or_the_new` hung once. Its `ALTER` had started again without a slow node.

**Showing it.** We held the same statement at its gate, and made one node's disk hang for eight seconds.

| The slow node | `attempts` and `progress` in the second attempt |
|---|---|
| another node | 2 and 0.99 |
| the coordinator | 2 and NULL for good, while the four others stood at the gate with all rows read |

**Cause.** The test was at fault. Progress is that of the coordinator's own scans, as documented, and an attempt that leaves the coordinator out has none.
The test opens its gate only after it has seen `progress > 0`. That the slow node of the failed run was the coordinator is inferred: no other choice hangs.

**Fix.** In a later attempt, a node that stands at the gate also shows that rows are being copied. The first attempt is judged as before.
`OR attempts > 1` alone would have let the death come before any row was read. The cluster is also [in memory](../2620-tests-keep-their-clusters-in-memory.md) now.
