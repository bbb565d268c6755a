# A far epoch was rounded once, and in PostgreSQL twice

**How it showed.** The fuzzer (seed 981001) got 327416967900.5 for `date_part('epoch', ..)` of a time in the year 12345, and PostgreSQL 327416967900.49994.

**Cause.** PostgreSQL makes a double of the microseconds and then divides it. We took the double nearest to the exact seconds. The two agree up to 2^53 microseconds, which is the year 2255.

**Fix.** We divide as it does (`expression/src/builtins/fields.rs`). `extract` is exact, as before.

**Test.** In `tests/sql/fuzzed.slt`.

**Cost.** Such a value can be one unit in the last place further from the truth.
