# A parameter was taken for a key of a ROLLUP

**How it showed.** With `$1 = 1`, `SELECT k, k + 1 .. GROUP BY k, ROLLUP (k + $1)` gave NULL for `k + 1` in the subtotals. Found by: an independent tester of the clients.

**Cause.** A parameter is bound as its value, before the select list is matched with the keys.

**Fix.** Under grouping sets, the binder notes which parameters each expression was written with (`sql/src/bind/origins.rs`). If a key that some set leaves out equals an expression that was written
with others, the statement is refused with 0A000. Keeping parameters apart from literals would give the answer, but all that needs a constant, such as a scale or the count of `lag`, would have to learn of them.

**Tests.** `test_a_parameter_does_not_make_a_key_of_a_rollup_out_of_another_expression` in `tests/clients/test_psycopg.py`, which failed before, and `test_a_key_of_a_rollup_may_have_a_parameter`.

**Cost.** Such a statement is refused for those values, also in a few cases where its answer was right.
