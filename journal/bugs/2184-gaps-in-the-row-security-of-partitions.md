# Gaps in the row security of partitions

**How it showed.** A closed partition was open on old nodes, to writes by its name, and through the view of a dropped user. One that had been detached could be attached only to an unchanged parent. An ATTACH or a DETACH hid a later REVOKE from open transactions.

Found by: an independent test of the fixes.

**Cause.** The fixes for 2151 and 2171 missed those paths.

**Fix.** Closing takes cluster version 4, and writes and DROP USER ask for it. A table with other policies than its parent's is attached closed. What was attached or detached also goes by the grants of its successor.

**Test.** `a_detached_partition_keeps_its_parents_policies` in [other_names.rs](../../tests/rights/other_names.rs).
