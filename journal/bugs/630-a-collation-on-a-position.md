# A collation on a position

**How it showed.** `ORDER BY 1 COLLATE "C" DESC` gave its rows unsorted.

**Cause.** `COLLATE` was accepted on any type. It made the position an expression, and so a constant.

**Fix.** It is error 42804 on anything but text, as in PostgreSQL.

**Test.** `tests/sql/rare.slt`. Before, it was an expected failure in `tests/known_answers.rs`.

**Cost.** Nothing that we know of.
