# CASE did not guard a function's argument

**Found by** an independent test of answers.

**How it showed.** `CASE WHEN abs(n) > 0 THEN f(a / n) END` gave 22012. Our own variants added a guard within a body, a divisor that is not strict, and an uncorrelated subquery.

**Cause.** Guards that could fail were dropped, `coalesce` was unknown, and a long argument was computed for all rows.

**Fix.** [Such conditions become columns](../3550-a-call-is-one-thing.md). A condition that calls `nextval`, or that reads the other side of an outer join, still guards nothing.

**Test.** `function_calls.slt`, `equalities`, and for what is left `more_rare_statements_give_postgresql_s_answers`.

**Cost.** A guarded uncorrelated subquery that divides below its aggregation is computed up to twice, and its outer rows are read twice.
