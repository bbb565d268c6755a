# A dump lost the right to insert

**How it showed.** In PostgreSQL, a role that could insert into a table with a serial column got 42501 on its sequence.

Found by: an independent test of dumps.

**Cause.** Here that sequence takes no grant, so the dump had none.

**Fix.** `pg_class` shows USAGE on it for those who may insert.

**Test.** `types_times_and_the_right_to_insert_mean_the_same_in_postgres` in [dumps_of_ours.rs](../../tests/dumps_of_ours.rs).
