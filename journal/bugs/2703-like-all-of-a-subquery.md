# LIKE ALL of a subquery was a syntax error

**How it showed.** `w LIKE ALL (SELECT p FROM patterns)` got 42601.

**Cause.** The parser's library knows only `ANY` after `LIKE`. It read `ALL (..)` as a call of a function, which the binder took apart again, and a function's argument cannot be a bare query.

**Fix.** Our dialect reads `[NOT] LIKE` and `ILIKE` with `ANY`, `SOME` or `ALL` as it reads any other quantified operator. The binder's special case is deleted.

**Test.** The end of [queries.slt](../../tests/sql/queries.slt).
