# A subscription stopped for a TRUNCATE that never was

**How it showed.** It stopped at `CLUSTER` or `VACUUM FULL` of emptied partitions, and at a root's `TRUNCATE` or `VACUUM FULL` beside a partition that had always been unlogged. The fixes of 4300 and 4301 had brought that.

**Found by** an independent test of fixes.

**Cause.** New files without older rows counted as a `TRUNCATE`. Any new file of an unlogged partition counted as `SET UNLOGGED`.

**Fix.** It goes on if our table is empty at that place in the stream, since no old row can be left then. And a partition that keeps its table of large values is as logged as before.

Two stops stay, because the source's catalog cannot tell them from a loss. `UPDATE` of all rows and `CLUSTER` in one transaction look like `TRUNCATE`, `INSERT` and `ANALYZE`.
And a partition whose columns all have a fixed width has no table of large values.

**Test.** `new_files_for_empty_or_unlogged_partitions_do_not_stop_it`.

**Cost.** One query of our table before such a stop. No format changed.
