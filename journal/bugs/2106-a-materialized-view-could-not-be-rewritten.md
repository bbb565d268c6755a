# A materialized view could not be rewritten or given away

**Found by** an independent test of definitions.

**How it showed.** `SET DISTRIBUTED`, `CLUSTER BY` and some unique indexes got 42P07, and `OWNER TO` got 0A000.

**Cause.** A rewrite claims the table's name anew, and the view of the same name held it. The grammar of `ALTER MATERIALIZED VIEW` came before that of owners.

**Fix.** The view is dropped and made again around the rewrite, in the same commit. The grammar of owners comes first.

**Test.** `a_materialized_view_is_rewritten_and_given_away` in [dependencies.rs](../../tests/dependencies.rs).
