# A semi join merged values that its condition told apart

**How it showed.** The fuzzer found that `EXISTS (.. WHERE b.k = a.k AND b.k::text <> a.k::text)` missed rows if `b` had both `4` and `4.0`.

**Cause.** Early aggregation made the right side of a semi, anti or mark join distinct, and kept one of the equal values. By reading, `0` and `-0`, and equal intervals, had the same fault before.

**Fix.** Not if the join's other conditions read such a column of that side (`planner/src/technique/shrink.rs`).

**Test.** `tests/sql/long_numerics.slt`, which found 2,000 rows of 4,000 without it.

**Cost.** Such a join may send more rows.
