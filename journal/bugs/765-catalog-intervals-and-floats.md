# Queries on the catalog compared intervals and some floats wrongly

**How it showed.** One day sorted after 25 hours and was distinct from 24. `count(DISTINCT x)` told 0 from -0. A group's `max` of `-Infinity` was the least finite float.

**Cause.** DataFusion compares intervals by their fields and distinct floats by their bits, and starts the extremes of groups from finite values.

**Fix.** The extremes of floats are computed group by group (`engine/extremes.rs`). The rest is refused (0A000).

**Test.** `tests/catalog_answers/queries.sql`.

**Cost.** The refusals.
