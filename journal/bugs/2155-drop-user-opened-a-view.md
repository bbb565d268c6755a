# DROP USER opened the rows behind a view

**How it showed.** After a reader was dropped, their view showed every row of a table with policies.

Found by: an independent test of the guards.

**Cause.** The view passed to `cluster`, for which no policy holds.

**Fix.** The DROP is refused with 2BP01 if a view of the user reads a table that restricts them. Other objects still pass to `cluster`. `OWNER TO` and `REASSIGN OWNED` name the new owner, and stay as in PostgreSQL.

**Test.** `a_user_whose_view_reads_under_policies_is_not_dropped` in [other_names.rs](../../tests/rights/other_names.rs).
