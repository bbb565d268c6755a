# `COLLATE` after a cast, `age` in a repeated hour, and two more

**How it showed.** `x::text COLLATE "C"` was a syntax error. `age` of two instants in the hour that the clocks repeat could differ from PostgreSQL's. `pg_typeof(current_user)` was `text`. A float in hexadecimal was called invalid.

**Cause.** The parser reads `COLLATE` only right after an operand. `age` took the order of its operands from their local times. We have no types `name` and `regtype`.

**Fix.** `COLLATE` is also read as an operator. `age` takes the order from the instants. `pg_typeof` of such a call names PostgreSQL's type, though not of a column that came from one. Hexadecimal is refused with 0A000.

**Test.** `tests/sql/corners.slt`, and `expression/src/tests/cases/casts.txt`.

**Cost.** None.
