# A broken view that was never filled became an empty table

**Found by.** An independent test of backups.

**How it showed.** After `backup --without events`, a materialized view of it `WITH NO DATA` came back as a table, and counted 0.

**Cause.** [2178](2178-an-unfilled-view-became-an-empty-table.md) covered only `--without-views`, and only views without a comment.

**Fix.** Both ways of losing a view share one function.

**Test.** `without_its_source_an_unfilled_materialized_view_is_no_empty_table` in [restored_behaviour.rs](../../tests/restored_behaviour.rs).
