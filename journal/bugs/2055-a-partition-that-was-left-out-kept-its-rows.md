# A partition that was left out kept its rows

**Found by** an independent check of the promises.

**How it showed.** After a backup or a restore `--without` a partition, the parent still had its rows, which were in no partition. `--without-views` did that to all of them.

**Cause.** A backup lists a partition among its views, and saves the rows with the parent.

**Fix.** A backup saves only the parent's other rows. A restore deletes those of the partition before it commits, so that it can still compare the count of what it read with the manifest's.
`--without-views` keeps partitions, which are tables to their users.

**Test.** `a_partition_that_is_left_out_takes_its_rows_with_it`.
