# A new table lost the precision of `timestamp(0)`

**How it showed.** A column that `CREATE TABLE AS` made from `timestamp(0)` within `VALUES` did not round later rows. Nor did one from a scalar subquery, `CASE`, `coalesce`, `nullif`, `greatest`, `least` or the `USING` of a full join.

**Cause.** The refusal of such a column saw only casts and the columns that came from them.

**Fix.** The precision passes through all of these (`bind/seconds.rs`), and the statement is refused (0A000) with a hint.

**Test.** `tests/sql/corners.slt`.

**Cost.** It is also refused where only some of the values to pick from have a precision. One more cast avoids that.
