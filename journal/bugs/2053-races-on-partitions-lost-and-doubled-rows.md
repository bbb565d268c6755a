# Races on partitions lost and doubled rows

**Found by** independent tests of definitions and of the promises. No fault was needed.

**How it showed.** In each of these, both transactions committed:

- Two reloads of an empty partition, which then had every row twice. One of them could also be a `DELETE` and an `INSERT` through the parent.
- An `INSERT` into a partition, and its rename. The partition had been archived meanwhile, and was dropped with the row.
- An `INSERT` into a partition, and its replacement by another with the same bound, which got the row.
- An `INSERT` into the default partition, and a new partition for its key, which got the row.
- A view of a partition, and the drop of a column that it used. The view then read an outer query's column.

**Cause.** The commit knew only of the parent.

**Fix.** See [journal 2050](../2050-a-partition-has-the-conflicts-of-a-table.md). For the last, `SameReaders` also counts the views that read a partition.

**Tests.** `a_partition_has_the_conflicts_of_a_table_and_no_others`, and `the_same_holds_for_a_partition` in `tests/pairs.rs`.
