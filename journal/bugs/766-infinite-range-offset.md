# An infinite offset in a RANGE frame gave wrong frames

**How it showed.** `RANGE ('Infinity'::float8) PRECEDING` counted other rows than PostgreSQL for an infinite key, and NaN was accepted as an offset.

**Cause.** The frame's bound is the key plus or minus the offset, which is then NaN.

**Fix.** An infinite offset is refused (0A000), and NaN is error 22013 as in PostgreSQL.

**Test.** `tests/sql/oddities.slt`.

**Cost.** The refusal. `UNBOUNDED` says nearly the same.
