# asyncpg could not send or read arrays

**Found by** an independent test of clients.

**How it showed.** Any array but `text[]` gave 0A000, and a list for an array of an enum type was refused by the driver.

**Cause.** The driver looks types up with a recursion that starts from an outer row, inside both terms of another. An array of labels was described as one text.

**Fix.** Equalities with outer columns are lifted off a recursion's first term, and their keys are handed on through the rounds. A recursion that does not depend on the rounds around it is computed before them. An array of labels is described as `text[]`, and bound as a quoted literal.

**Test.** `recursive_subqueries.slt` and `test_asyncpg.py`.

Leaving out the driver's branch for domains, which no type here takes, would not do: the branch gives its CASE a type.
