# A write landed in a table that had been rotated away

**How it showed.** A table was renamed, replaced, archived and dropped. A load that had begun before, and was acknowledged after the copy, was in no table at the end.

**Cause.** A write named its table by id alone. In PostgreSQL a rename waits for open writers, and later ones wait for it.

**Fix.** A write requires that its table and the columns that it knew still have their names. A rename that does not stand alone requires that nobody has written meanwhile.
A write to a table that was dropped and made again gives 40001, where it gave 42P01. `ADD COLUMN` still goes with any write.

**Test.** `tests/alter.rs`: `of_a_change_and_a_write_that_cannot_both_count_the_second_fails`, and `tests/pairs.rs`.

**Cost.** A write that is open across a `RENAME` or `SET SCHEMA` must be run again, however long it was. So `older_snapshots_read_and_write_the_old_shape` now writes across
`ADD COLUMN` only, and `check/` expects 40001 between a write and a rename, as it did for a redistribution.
