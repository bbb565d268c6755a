# A series in a select list mixed the copies of different rows

**How it showed.** After [470](470-small-wrong-answers.md), `string_agg` over `SELECT id, generate_series(1, 2) FROM t` saw 1, 1, 2, 2. No order of `t` gives that in PostgreSQL.

**Cause.** Where the rows had no order or were tied, the series' value was the next sort key.

**Fix.** The columns that the select list reads come before it.

**Test.** `tests/sql/corners.slt`. Rows that agree in all those columns are still mixed, since a row has no identity to sort by: see `tests/known_answers.rs`.

**Cost.** Such a sort has more keys.
