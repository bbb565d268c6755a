# A call of a function in SQL is one thing

## The problem

A body was written into its caller and left no trace. Four kinds of wrong answer followed, each shown beside PostgreSQL: parts of a body were taken for the caller's keys,
an argument that was a key was not, arguments were computed where `CASE` did not reach the call, and collations leaked both ways.

## Options

They were compared by reasoning. Only the last was built.

| Option | |
|---|---|
| A new kind of expression, which the nodes run | A change of the wire format, and the planner would no longer see `f(x) = 1` as a condition on `x`. |
| A placeholder for every call, written out when it is resolved | Cleanest for grouping. But a placeholder is no constant and is not volatile, so `LIMIT f(1)`, lists of `VALUES`, sort keys and the `ON` of a `FULL JOIN` would each have needed a case. |
| **Marks around a body that is an expression, and a placeholder for one that is a query** | Marks existed for collations, and folding removes them. So plans are as before. |

One mark opens a body, and one around each argument closes it. Matching with keys counts the depth, and matches only at zero. That also holds for a function which calls another.
Both marks carry the collation. A query's body reads a fresh column for each argument that is an expression of the row, and the caller computes it, after its grouping and under its guards.

## Guards

The old guards dropped every condition that could fail, so `abs(n) > 0` guarded nothing. Now such a condition becomes a column, itself computed under the guards before it, and that column is the guard.
In the `ON` of an outer join it is computed for all rows of its side, as the subquery is, and as PostgreSQL computes a hash key.

Wrong guesses:

- A placeholder that is mentioned under two sets of guards was computed twice. An existing test with a volatile subquery as the operand of `CASE` caught it. Now a version under fewer guards serves the others.
- We took a NULL argument for harmless. `x / coalesce(n, 0)` and `f(0)` are not spared by it. Such a subquery now reads a column that says whether it is reached.
  It is then computed for the distinct outer values, which for an uncorrelated one is at most twice. We did not do this for a division of inner columns in a correlated subquery, where it would replace a join by a key.

## Which function

Built-in functions with fixed parameters are ranked with users' by the same rules. Aggregates and the functions that are typed by hand have no such list, so a small rule says when PostgreSQL's would match exactly.
A name that PostgreSQL lacks goes to the user's function whenever that takes the arguments: a schema that defines `median` means its own.

A stored view must not change its meaning when a function is created. Its sources already say which functions it calls, so only those compete. A backup now lists them always, and an older one, which does not, gets the old rule.

## VOLATILE

In PostgreSQL such a function sees the rows that its statement has written. Running a write row by row would give up the engine's design. Refusing every such statement would break `UPDATE .. WHERE id = 1`, which is right today, since VOLATILE is the default.
So the refusal is made when the statement turns out to change a second row, and for an `UPDATE` only if the function names a column that is set.
