# FOR UPDATE at the start of a pipeline checked nothing

**Found by** an independent test of sessions.

**How it showed.** One seat was sold twice.

**Cause.** The first statement of a pipeline was taken for all of its transaction.

**Fix.** Its lock counts once another statement follows.

**Test.** `the_first_statement_of_a_pipeline_locks_for_those_that_follow`.

**Cost.** None.
