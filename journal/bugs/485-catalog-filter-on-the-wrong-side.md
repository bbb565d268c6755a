# A filter in a catalog query moved to the wrong side of an outer join

**How it showed.** In `pg_type a RIGHT JOIN (..) b ON .. WHERE a.typname < 'z'`, the rows without a partner stayed. The random catalog queries found it once [484](484-system-columns-in-pg-attribute.md) had changed their estimates, but it is older.

**Cause.** The filter was applied to `b.typname`. It happens only if both sides have a column of that name, and goes away without DataFusion's physical rules that move filters.

**Fix.** Those rules are left out. The logical rule, which knows each column's table, stays.

**Test.** `tests/sql/catalog.slt`, and `catalog_answers::random_queries_agree_with_postgres`.

**Cost.** None seen.
