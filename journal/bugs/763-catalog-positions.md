# Positions in queries on the catalog were misread

**How it showed.** `ORDER BY (1)` did not sort, `DISTINCT ON (1)` gave one row, and `array_agg(n ORDER BY 1 DESC)` sorted by `n`. `nth_value(x, -1)` was answered.

**Cause.** DataFusion takes the first two for constants and the third for a position. PostgreSQL does the opposite.

**Fix.** Brackets around a key are removed. The others are refused (0A000).

**Test.** `tests/catalog_answers/queries.sql`.

**Cost.** The refusals.
