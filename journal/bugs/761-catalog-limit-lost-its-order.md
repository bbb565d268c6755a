# A LIMIT in a subquery on the catalog lost its ORDER BY

**How it showed.** `SELECT y FROM (SELECT x, y .. ORDER BY x LIMIT 3) q, pg_namespace` gave other rows than PostgreSQL, and `string_agg` over a sorted subquery ignored its order. Random nested queries found it.

**Cause.** DataFusion drops a sort whose keys nothing above it reads, unless the sort has a limit of its own. Its rule that gives it one is among those that we leave out.

**Fix.** A small rule of our own gives each sort under a LIMIT or an OFFSET its limit (`engine/sorts.rs`).

**Test.** `tests/catalog_answers/queries.sql`.

**Cost.** None measured.
