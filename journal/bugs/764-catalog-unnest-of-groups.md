# Rows that `unnest` had made of groups were merged

**How it showed.** In a query on the catalog, `SELECT DISTINCT k, u` over `unnest(..) AS u` of a subquery that groups by `k` gave half of its rows. `ORDER BY k, u` ignored `u`.

**Cause.** It appears that DataFusion keeps believing that `k` decides every other column, and drops the other keys.

**Fix.** Sorting or grouping above such an `unnest` or `generate_series` is refused (0A000).

**Test.** `tests/catalog_answers/queries.sql`.

**Cost.** The refusal, also of queries that happened to be right.
