# A partition lost its own row security

**Found by** an independent test of the fix for [2184](2184-gaps-in-the-row-security-of-partitions.md), and by reading.

**How it showed.** `ATTACH` showed hidden rows if the parent had one more permissive policy, or lacked `FORCE`. A restore lost an attached table's policies, and renaming the parent's column broke them.
By reading: a policy that the parent got later opened the partition, and an open transaction did not notice that one was closed.

**Cause.** `ATTACH` decided once, and too loosely, whether the parent's policies could stand for the table's, and then threw those away. Those that it kept were known to nothing but `DETACH`.

**Fix.** A partition always keeps them. Each statement decides whether the parent hides as much, in its snapshot and in the newest catalog. Backups, `DROP POLICY`, `FORCE` and changes of columns treat them as a table's.

**Tests.** `a_laxer_parent_does_not_open_an_attached_table`, `a_partition_keeps_the_policies_that_it_was_attached_with`, and the random `nor_does_it_after_an_attach_or_a_drop`.

An independent test of this fix showed that "always" was too much. A `DETACH` copies the parent's policies, and after the next `ATTACH` those copies outlasted their replacement. A mere copy is dropped again.
It also found that a partition's policy forbade dropping any earlier column, and did not hold its type. See `a_partition_that_is_attached_again_follows_its_parents_policies`,
`a_partitions_own_policy_holds_only_its_columns` and `a_partitions_own_policy_keeps_its_type`.
