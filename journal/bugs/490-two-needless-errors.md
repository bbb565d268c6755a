# Two needless errors

**How it showed.** After [481](481-precision-of-seconds-in-new-tables.md), `CREATE TABLE AS SELECT coalesce(at, now()::timestamp(0))` was refused, although it had been right. And `length(current_schema)` or `upper(current_role)` was error 42703.

**Cause.** Any cast with a precision within the expression counted, even in a condition. In PostgreSQL, all values that can be picked must have it. And the parser takes those two calls for names.

**Fix.** Only casts that stand for all of the values count. Either name is the call if no column has it.

**Test.** `tests/sql/corners.slt`.

**Cost.** None.

**What stays.** Such an expression is still refused if it reads any subquery's column that has a precision. A cast to `timestamp` helps.
