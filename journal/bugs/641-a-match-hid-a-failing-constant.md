# A match in an IN list hid a constant that fails

**How it showed.** The fuzzer (seed 970041) got `true` for `0 IN (1e40, '0'::real)`. PostgreSQL gives 22003, since `1e40` is no `real`.

**Cause.** A constant that cannot be computed stays an expression, and became the last operand of an `OR` that the match had already decided.

**Fix.** A list with such a constant is only the comparison with it, which fails wherever it is evaluated (`expression/src/typing/compare.rs`).

**Test.** The last four records of `tests/sql/fuzzed.slt`.

**Cost.** None.

Seeds 970010 and 970017 were no fault of the engine: `1.000000000000000001 ^ 1.50` is one of the powers that PostgreSQL rounds wrongly, and the fuzzer knew its exponent only as `1.5`.
It now knows `1.50` too, and checks that the number near one is the base and the half is the exponent, which it did not before.
