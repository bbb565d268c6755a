# A policy committed beside the drop of its role

**Found by** the test of pairs, once it had roles, schemas, views, columns and partitions as targets.

**How it showed.** `CREATE POLICY .. TO r` and `DROP ROLE r` both committed, which neither order allows.

**Cause.** The commit looked for dropped roles among owners and grantees only.

**Fix.** From cluster version 5 on, it looks in policies too. Only newly named roles must exist, so a table that an earlier race has left so can still be altered.

**Test.** `races_for_roles` in [dependencies.rs](../../tests/dependencies.rs).
