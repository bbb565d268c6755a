# A partition showed the rows that its parent hid

**How it showed.** A reader who named a partition got rows that the parent's policy hid. `CREATE INDEX` on a partition also succeeded for anybody, though it changed nothing.

Found by: an independent test of the guards.

**Cause.** A partition is a view, and read as its owner.

**Fix.** Partitions are passed over when the reading role is chosen. `CREATE INDEX` takes the owner.

**Test.** `a_partition_shows_what_its_parent_does` in [other_names.rs](../../tests/rights/other_names.rs).
