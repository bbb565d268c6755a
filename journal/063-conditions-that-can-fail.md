# How far a condition that can fail may move

**Problem.** `WHERE a.x / a.y > 1` at the scan of `a` sees rows that a join would have dropped, and may fail a query that is right as
written. But in PostgreSQL's meaning nearly all arithmetic can fail, by overflow. Reasoned about, not measured.

| Option | Consequence |
|---|---|
| Move everything, as PostgreSQL does | Whether a query fails depends on the plan, and ours change with the data and in mid-flight. |
| Move nothing that can fail | Larkspur 6 (`credit_limit * 2 > region_id * 300`) filters its customers only after joining all orders. |
| **Move what can fail only by overflow** | Chosen. Divisions and narrowing casts stay above the joins, each in a filter of its own. |

So a query can fail with an overflow in a row that a join would have dropped, as it can in PostgreSQL. The same holds for the arguments
of an aggregate that is done early. A join's keys are computed for all rows of their side, even with a division in them, as in every
hash join. The check that a scalar subquery has one row is never part of a key.
