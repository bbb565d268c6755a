# Volatile window keys and join operands were drawn too often or too seldom

**How it showed.** `avg(1) OVER (ORDER BY random())` was not 1. In a left join, `random() BETWEEN ..` was drawn once for each right row. Two calls of `first_value(random())` were one.

**Cause.** Each call of a window bound its keys anew. An operand that is set aside to be evaluated once was placed like a subquery. Equal calls were merged whatever their arguments.

**Fix.** A block binds each key once. Such an operand makes the join lateral, so that it is drawn for each pair; where that cannot be, the query is refused. Calls with volatile arguments stay apart.

**Test.** `tests/sql/evaluated_once.slt`.

**Cost.** Such a join is unnested through a domain with a row for each left row. Not measured.
