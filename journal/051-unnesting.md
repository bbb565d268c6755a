# Subqueries become joins in the binder

**Problem.** On one node a correlated subquery can run once for each outer row. Across a cluster that is a round of
messages for each row, so every subquery must become a join, and the planner cannot repair a clumsy one.

## Options
These were reasoned about, not measured against each other.

| | Covers | Cost |
|---|---|---|
| Patterns only: lift correlated conditions to the top of the subquery | EXISTS, IN, and aggregates, windows and LIMIT correlated by equality | refuses the rest |
| Only the general method (Neumann and Kemper): compute the subquery for the distinct outer values | everything | reads the outer rows twice, and adds an aggregation and a join, with their exchanges |
| Patterns first, the general method when they fail | everything | two mechanisms: `lower/pull.rs` and `lower/domain.rs` |

We took the third. The shapes of the common cases are pinned by a unit test.

## Smaller choices
- **NOT IN** is a plain anti join where neither side can be NULL. Otherwise two counts over the subquery (rows, and
  values that are not NULL) settle the NULL rules for all outer rows, and the join stays a hash join. No join operator
  keeps a "saw a NULL" flag, so none can keep it for each node instead of for the query, which was Ballista's bug 2187.
- **`x < ANY (s)`**, uncorrelated, is `x < max(s)` with the same two counts: no join of rows at all.
- **A scalar subquery** is `min` and `count` for each key. The error for two rows is raised by an expression above the
  join, so a key with two rows that no outer row asks for is no error.
- **Several DISTINCT aggregates** repeat each row once for each list of arguments, with the other lists set to NULL.
  Grouping sets do the same with keys. The input is read once, and the planner sees only joins and aggregations.
- **INTERSECT ALL and EXCEPT ALL** number the copies of each row on both sides, then semi or anti join on row and number.

## What went wrong
The first comparison with PostgreSQL, 232 statements on three nodes, differed in 13. Ten were one bug: a scalar subquery's
value named an aggregate's column from before it was renamed. The plan validator refused all ten, so none gave a wrong
answer. Two were syntax that the parser did not accept. The last was our test's mistake: PostgreSQL evaluates the
`random()` of a BETWEEN twice. Reading the code found one more: a condition inside an aggregate with no keys was taken as
proof that an outer column is not NULL, although such an aggregate gives a row whether the condition holds or not.

After those fixes, a throwaway generator of nested, correlated subqueries over the same four tiny tables ran 9,547 queries on
three nodes, about a third under each join strategy. None differed from PostgreSQL. It used integer columns only.

## What remains
An error in an aggregate's argument can come from an inner row that no outer row asks for. A NOT IN on several nullable
columns has no hashable key. Both are in `docs/sql.md`.
