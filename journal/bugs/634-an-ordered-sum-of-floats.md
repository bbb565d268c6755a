# An ordered sum of floats

**How it showed.** `sum(x ORDER BY id)` of floats gave another value than PostgreSQL, where that order fixes the rounding.

**Cause.** The order was dropped for every aggregate but `string_agg`.

**Fix.** It is refused with 0A000 in sums, averages and variances of floats. Honouring it would need all rows of a group on one node, sorted.

**Test.** `tests/sql/rare.slt`. Before, it was an expected failure in `tests/known_answers.rs`.

**Cost.** Such a query must do without its `ORDER BY`, or cast to `numeric`.
