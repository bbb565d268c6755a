# Our own binder, instead of DataFusion's SQL front end

**Problem.** The design planned to let DataFusion turn SQL into logical plans. Answers must equal PostgreSQL's, and
`002-stack.md` lists cases where DataFusion's silently differ. We chose to write our own binder over `sqlparser`
on the strength of that list, **before** the measurement below, which was made afterwards to check the choice.

## Answers
We took the 156 queries that PostgreSQL 15 answers without an error from the cases written for `tests/sql/`, and ran them
through DataFusion 55.0.0 (the Python package, with the PostgreSQL dialect and decimal literals). Only rows were
compared: not their order, names or types, and numbers to six digits.

| | queries | right | refused | wrong |
|---|---|---|---|---|
| subqueries and LATERAL | 75 | 17 | 52 | 6 |
| aggregates and grouping sets | 25 | 21 | 4 | 0 |
| windows | 12 | 10 | 2 | 0 |
| joins, sets, ordering, WITH, expressions | 44 | 18 | 18 | 8 |
| all | 156 | 66 | 76 | 14 |

The wrong ones:
- EXISTS over an aggregate, over HAVING, or with OFFSET (3); NOT IN under OR, or correlated by an inequality (2).
- `SELECT *` over USING or NATURAL (3): two differ only in the order of columns, and the FULL JOIN loses its keys.
- INTERSECT ALL and EXCEPT ALL (2); `random()` in a WITH query that is read twice, or in a LATERAL subquery (2).
- Rows with NULLs compared (1); `generate_series` in the select list, which gives an array there (1).

This is not a fair sample of analysts' SQL. The cases were written to be hard, by us, around what our binder does, and
ours was fixed until it passed them (it first differed in 13 of 232: see `051-unnesting.md`). Many hold several
features, and one refusal fails the whole query. Six refusals are only for two result columns with one name. Version 56.1,
which is said to fix the two NOT IN cases, was not tried. What the numbers do show: on aggregates and windows DataFusion
would have served, and on subqueries we would have had to write the unnesting ourselves anyway.

## Time
Text to an unoptimised logical plan, for Larkspur's 22 queries: the best of 50 runs of each, on a heavily loaded machine.

| microseconds | least | median | most |
|---|---|---|---|
| DataFusion, called from Python (`SELECT 1` takes 46) | 188 | 286 | 614 |
| ours | 153 | 244 | 422 |

Speed is no argument either way.

## What it cost, and what we kept
The crate is about 6,400 lines, and `expression` has to type every function itself. `sqlparser` still reads queries, but its
PostgreSQL dialect needed correcting, as its source showed: it reads `a IS DISTINCT FROM b AND c` as
`a IS DISTINCT FROM (b AND c)`, `-2 ^ 2` as `-(2 ^ 2)`, and `a = b ~ c` as `(a = b) ~ c`. It also builds `1 + 1 + ..` in a
loop that its recursion limit does not see, so we bound that depth ourselves. We read the statements around queries by
hand: a grammar that accepts only what we support cannot ignore a clause.
