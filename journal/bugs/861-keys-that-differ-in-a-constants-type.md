# Keys that differ only in a constant's type

**How it showed.** `SELECT k > 1 .. GROUP BY k, ROLLUP (k > 1.0)` gives NULL in the subtotals, where PostgreSQL computes the comparison. So does a date that is compared once with a date and once with a timestamp.

**Found by** an independent tester of [929](929-keys-that-are-equal-once-folded.md).

**Cause.** A comparison gives its constant the column's type, so that scans can prune. Both were one expression before keys were matched. So were `b + 1` and `b + 1::bigint`.

**Fix.** Under grouping sets, the other operand is marked with the constant as PostgreSQL would hold it (`expression::marks`). The planner's folding removes the mark.
Comparing the written texts was rejected: `k > '1'` is the key `k > 1`, and for a float `f > 1.0` is the key `f > 1`.

**Test.** `tests/sql/constants_in_keys.slt`, whose rows are PostgreSQL's. It also showed that PostgreSQL does not find the key `k > 1` in `NOT k > 1`. We do, and docs/sql.md says so.
