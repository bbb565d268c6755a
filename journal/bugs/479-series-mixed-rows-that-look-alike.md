# A series in a select list mixed rows that look alike

**How it showed.** `string_agg` over `SELECT generate_series(1, 2) FROM t` saw 1, 1, 2, 2. `ORDER BY random()` beside a series drew a number for each copy. `generate_series(1, 3) + NULL` had three rows, and PostgreSQL has one.

**Cause.** After [472](472-series-mixed-the-copies-of-rows.md), rows were told apart only by their columns. PostgreSQL's one row comes from simplifying the expression before it looks for a series.

**Fix.** Rows that look alike are numbered before the series repeats them, and a volatile sort key is computed there too. An expression that no longer needs its series once it is simplified is refused (0A000).

**Test.** `tests/sql/ordered_rows.slt`.

**Cost.** Where the order is needed, one more shuffle and sort of the rows before they are repeated. That refusal.
