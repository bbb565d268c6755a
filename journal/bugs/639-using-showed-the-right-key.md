# USING showed the right side's key

**How it showed.** The fuzzer found that a join of `numeric(8,1)` and `numeric(12,2)` with `USING` showed `4.00` for PostgreSQL's `4.0`.

**Cause.** Where the left key needed a cast we took the right one. PostgreSQL does so only if that needs none.

**Fix.** So do we. To PostgreSQL a computed numeric has no declared scale and needs no cast, so the binder looks up where each key comes from.
One difference is left, and is a known issue: by then a constant that was cast to `numeric(p, s)`, or a choice among declared columns, looks computed.

**Test.** `tests/sql/long_numerics.slt`. What is left is an expected failure in `tests/known_answers.rs`.

**Cost.** None.
