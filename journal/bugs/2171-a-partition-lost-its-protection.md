# A partition lost its protection

**How it showed.** A detached partition showed every row to readers. So did a dump's partition with row security of its own, since that statement was refused and its grants were not.

Found by: reading, after bugs 2154 and 2157.

**Cause.** Neither path carried row security over.

**Fix.** A detached partition gets its parent's policies, and can be attached again with them. Row security on a partition closes its name.

**Test.** `a_detached_partition_keeps_its_parents_policies` and `row_security_closes_a_partition_also_after_a_restore` in [other_names.rs](../../tests/rights/other_names.rs).
