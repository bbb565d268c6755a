# Row policies for writes

Journal 1624 refused every write to a role under policies, since half of the rules would be worse than none. `INSERT`, `UPDATE` and `DELETE` now have all of theirs.
`ON CONFLICT` and `MERGE` are still refused: they must raise an error for a hidden row where the others pass over it. PostgreSQL refuses `COPY FROM` too.
A write is refused unless its binding has said that it heeds the policies, so a new kind of write starts out safe.

The rows to change are masked as a query's are, so no error tells of a hidden value. New rows pass one more test, before the constraints.

## The rule that depends on the statement's text

A write must also pass the policies for `SELECT`, but only if it names one of the table's columns. `DELETE FROM t` may remove rows that `DELETE FROM t WHERE k = k` cannot see.
The scan is built before the expressions are bound, so it is not yet known which of the two it is.

| Option | |
|---|---|
| Always apply them | A role that may add to an audit log and not read it could not insert |
| Search the syntax for names | A second resolver of names, which could disagree with the first |
| **Bind again if the first pass named a column** | It uses the very test that asks for the `SELECT` privilege. Only writes under policies pay |

`tests/rights/policy_writes.rs` runs 17 writes under nine growing sets of policies, against PostgreSQL.
