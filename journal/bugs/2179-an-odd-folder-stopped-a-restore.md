# An odd folder stopped a restore

**How it showed.** A backup below a folder `a%ff=1` could not be read.

Found by: an independent test of backups.

**Cause.** The name was decoded as a column's, and is no UTF-8.

**Fix.** Above the folder that was named, such a name is passed over.

**Test.** `without_views_an_unfilled_materialized_one_is_no_empty_table` in [restored_behaviour.rs](../../tests/restored_behaviour.rs).
