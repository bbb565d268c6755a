# A dump left a parent without the tables that inherit from it

**Found by.** An independent test of dumps.

**How it showed.** `CREATE TABLE .. INHERITS` was refused, psql went on, and the parent answered without the child's rows.

**Cause.** The parser refused it, so the record of [2056](2056-a-dump-left-a-parent-short-of-rows.md) never heard of it.

**Fix.** The binder refuses it, and each parent then records the child as a missing partition.

**Test.** `partitions::a_parent_cannot_be_read_while_it_lacks_a_table_of_its_dump_that_inherits_from_it`.
