# Queries on the catalog skipped sorts that they needed

**How it showed.** `.. LEFT JOIN (SELECT 5 AS x) b ON .. ORDER BY x` was not sorted. `array_agg(s) OVER (ORDER BY id)` was turned around if its input was sorted the other way.

**Cause.** DataFusion still takes a constant for one after an outer join has padded it. And it computes a window backwards to save a sort, without reversing an array.

**Fix.** Sorts, windows and aggregations are told nothing about their input's order or constants (`engine/sorts.rs`).

**Test.** `tests/catalog_answers/queries.sql`.

**Cost.** Some rows are sorted twice. Not measured.
