# A built-in function took the calls of a user's

**Found by** an independent test of answers.

**How it showed.** With a function `div(int, int)` of the user, `div(1, 4)` gave 0. The first function on the search path also took calls that a later one fitted exactly.

**Cause.** The catalog was asked only after the built-in functions had failed, and only for one name.

**Fix.** [All candidates are ranked together](../3550-a-call-is-one-thing.md).

**Test.** `function_calls.slt`, and `calls_go_to_the_same_functions_and_give_the_same_columns` for backups.

**Cost.** One look-up in the catalog for each distinct name that a statement calls. Such calls change their meaning, except in stored views.
