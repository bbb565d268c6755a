# Keys that differ only in a constant's type (open)

**How it showed.** `SELECT k > 1 .. GROUP BY k, ROLLUP (k > 1.0)` gives NULL in the subtotals, where PostgreSQL computes the comparison. So does a date that is compared once with a date and once with a timestamp.

**Found by** an independent tester of [929](929-keys-that-are-equal-once-folded.md).

**Cause.** Most likely, binding gives the constant the column's type, so both are one expression before keys are matched. That was not traced.

**No fix was tried.** It would have to compare the expressions as they were written, as well as bound.

**Test.** A line of `tests/known_oddities.rs`, which is expected to fail.
