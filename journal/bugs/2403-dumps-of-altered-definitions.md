# Dumps of altered definitions changed their meaning or did not load

**Found by.** An independent test of dumps.

**How it showed.** After two columns of a materialized view were renamed, its dump gave `price` the other column's values. PostgreSQL refused a foreign key of a partitioned table, and a default that names a later table. After `ADD COLUMN`, it refused views with `schema.table.column`, `TABLESAMPLE` or `TABLE t`.

**Cause.** The renamed columns are only in the view's table. Every foreign key was `NOT VALID`. `pg_depend` lacked `regclass` constants. A changed table is replaced by a subquery in a view's text, which those three forms do not allow.

**Fix.** `pg_catalog` writes each of these as PostgreSQL needs it.

**Test.** `what_was_altered_under_a_view_means_the_same_in_postgres` in [dumps_of_ours.rs](../../tests/dumps_of_ours.rs).

**What is left.** Earlier releases let a view take the name of a serial's sequence. PostgreSQL cannot have both, so no dump could load. Rename the view.
