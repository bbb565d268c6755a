# A constraint that is younger than the rows

**What happened.** A rollup counted the rows `WHERE v IS NOT NULL`. An UPDATE filled the NULLs, and the column was made NOT NULL. The count then stayed at 80, where the table had 100.
An independent check of the promises found it.

**Why.** The planner drops `IS NOT NULL` from the scan of a column that cannot be NULL, and did so for scans of changes too. Deleted rows come from an earlier version, which
had no such constraint. So 20 rows that the rollup had never counted were subtracted. `shardline.deleted_rows` is planned by the same code.

**The fix.** A scan of changes trusts no constraint.

**Why the tests missed it.** The random histories change rows, and never a table's definition.
