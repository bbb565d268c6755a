# An unfilled materialized view became an empty table

**How it showed.** After `--without-views`, reading it gave no rows instead of an error.

Found by: an independent test of backups.

**Cause.** Only its query was left out.

**Fix.** Its table is left out too.

**Test.** `without_views_an_unfilled_materialized_one_is_no_empty_table` in [restored_behaviour.rs](../../tests/restored_behaviour.rs).
