# dbt never refreshed a materialized view that had an index

**Found by** an independent test of tools.

**How it showed.** `dbt run` succeeded, and the view kept its first rows.

**Cause.** Index hints were not in `pg_index`. dbt found its index missing, and ran `CREATE INDEX` in place of `REFRESH`.

**Fix.** The hints of a materialized view are in `pg_index` and `pg_class`. Those of tables stay out, as the documents say.

**Test.** `materialized.slt`.

**Cost.** None.
