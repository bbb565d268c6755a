# A batch hid a type error behind 25P02

**Found by** an independent test of sessions.

**How it showed.** An `executemany` with one bad value failed with 25P02 for a sound row.

**Cause.** The failed Parse aborted the transaction before the statements that were put off had run.

**Fix.** The transaction fails when the error is reported, after them.

**Test.** `a_parse_that_fails_does_not_fail_the_statements_before_it`.

**Cost.** None.
