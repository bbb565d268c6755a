# Catalog queries refused to group by a quotient

**How it showed.** Since [636](636-a-scale-belonged-to-the-type.md), `SELECT DISTINCT round(n / 3.0, 1)` on `pg_catalog` was 0A000, as were `GROUP BY`, `UNION` and window keys of such numerics.

**Cause.** DataFusion sees their bytes, and would tell 1.5 from 1.50.

**Fix.** It is given their keys, which equal values share, and the least of a group's values stands for it (`introspection/src/engine/numerics.rs`).
Window keys, grouping sets, `DISTINCT ON`, `INTERSECT`, `EXCEPT`, and an aggregate's `DISTINCT` and `ORDER BY` are still refused.

**Test.** Seven queries in `tests/catalog_answers/queries.sql`.

**Cost.** None.

**Failed attempt.** The same rewrite of window keys failed, because DataFusion has no `RANGE` frame, which is the default, over bytes.
