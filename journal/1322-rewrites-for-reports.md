# Six rewrites for reports

## The problem

A few queries of TPC-DS took 3 to 17 times DuckDB's CPU, each because it computed far more rows than its answer needed.

## What each gains

Scale factor 1 on four nodes of one thread, in core-seconds. These are the ranges of three runs on a busy machine, first all of one build and then all of the other.
Each query is changed by the named rewrites alone. Queries whose plans did not change differed by up to a quarter, so smaller gains could not be seen. All 99 gave the same rows, and none took a quarter more.

| Rewrite | Query | Before | After |
|---|---|---|---|
| ROLLUP from its finest groups | 22 | 2.35 to 2.38 | 0.46 to 0.48 |
| The same, with a partial top before its rank | 67 | 4.07 to 4.42 | 1.47 to 1.59 |
| Semi joins where repeats do not matter | 95 | 0.59 to 0.66 | 0.35 to 0.36 |
| A scalar subquery filters before the joins | 6 | 0.39 to 0.41 | 0.12 to 0.13 |
| Equal stars are computed once | 61 | 0.19 to 0.20 | 0.10 to 0.12 |
| The same | 90 | no change | |

The two parts of query 67's gain were not measured apart. The sixth rewrite gives each of three or more DISTINCT arguments its own aggregation, if the input is a plain scan. [1320](1320-searched-joins.md) has its figure.

## Choices

**Rollups.** Computing each level from the one before is the least work, but a level that is both delivered and read again must be held, which costs a stage. So a level is held only while more than five sets remain, and at most three are.
`GROUPING SETS (a, b, c)` is left alone: its finest groups were not asked for, and could be as many as the rows.

**A top few by rank.** A limit inside the window's sort would save no bytes. A filter that may deliver too many can run before the shuffle, and never spills. It holds its rows and checks them again, since a streaming
threshold passes everything when the latest row of each key is wanted and the table is in order of time.

**Semi joins.** The right side of a semi join stays whole, and its left cannot be broadcast. So a join on a unique key remains an inner join. Query 95 still computes its `WITH` query for all orders, where 147 rows ask.
Passing keys into a shared result would mend that, and was not built.

**Scalar subqueries.** PostgreSQL raises the error for a second row only if some row asks. Computing the subquery first, as a constant, would raise it always. So the check stays where it was,
and a weaker condition moves down: "there are several rows, or the comparison holds".

**Equal subplans.** Looking for equal subtrees finds nothing in queries 61 and 90, since the two FROM lists differ in a table or a filter. So the largest table is compared, and each table that is joined with it.
Query 90 is declined: its two halves ask for narrow ranges of a key, and the planner cannot tell that the table is not in that key's order. If it were, two small scans would beat a shared one.
Equal aggregations above the shared joins are still computed twice.
