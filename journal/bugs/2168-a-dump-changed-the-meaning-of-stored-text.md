# A dump changed the meaning of stored text

**How it showed.** In a `pg_dump` of a cluster, a cast to an enum did not load, so tables and restrictive policies were missing. A quoted time was read in the loader's zone.

Found by: an independent test of dumps.

**Cause.** `pg_catalog` gave defaults, conditions and views as they were typed, without the schema and the clock that they are read by here.

**Fix.** It writes out the schema of such a type, and the value of such a time. A literal has no place in the text once it is bound, so the new text is bound again and must mean the same.

**Test.** `types_times_and_the_right_to_insert_mean_the_same_in_postgres` in [dumps_of_ours.rs](../../tests/dumps_of_ours.rs).
