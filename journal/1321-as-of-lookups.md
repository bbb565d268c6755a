# As-of lookups as a permission to leave out matches

## The problem

"The latest rate at the time of each trade" is a join on `r.at <= t.at`, of which one match is kept. Searching does not help, since half of all pairs do match.
With `LATERAL .. LIMIT 1` they all went into a window, which filled the spill quota at 100,000 rows. With `max()`, a million rows took 16 s.

## Options

| Option | Against |
|---|---|
| An ASOF kind of join, made when a subquery is unnested | It serves only subqueries. `DISTINCT ON` and `row_number()` over a join would need a unique key on the left. Blocks of a spilled table would each have a nearest row, and need merging |
| A union of both sides, and a window that carries the last value forward | With no key it runs on one node, and it cannot apply a further condition to pairs |
| **A hint on an ordinary join, with the rank or aggregate left above it** | The rank is computed although little is left to rank |

Only the last was built. The join *may* drop all but a row's first matches in some order. If the partition reads only the other side, the first of a partition are among the first of its rows, so no uniqueness is needed.
Since delivering more is always right, so is every way to distribute or spill the join. The index is sorted by that order, and is walked until enough pairs have passed the whole condition.

## What the spellings needed

| Spelling | Needed |
|---|---|
| `LATERAL`, a scalar subquery with `LIMIT`, `DISTINCT ON`, `row_number()`, `rank()` | nothing more: all are a rank over a join |
| `(SELECT max(..))`, or `GROUP BY` with `max` | the same for an aggregate |
| `.. AND NOT EXISTS (a later match)` | a proof that the inner table has the same rows under the same conditions |
| `JOIN r ON r.at = (SELECT max(..))` | computing the subquery before the join |

The last was a wrong guess. It was expected to work by itself, and its subquery did use the hint. But a subquery is computed for the rows of the whole FROM list, which were 50 million pairs at 100,000 rows: 3.8 core-seconds.
It is now computed for the one table that it reads. That loses the filtering of other joins, so it is done only for an as-of subquery that is another table's key, and that cannot fail.

[1320](1320-searched-joins.md) has the measurements. Most of the remaining time of a subquery is in its unnesting, which takes the distinct outer values and joins the result back.
`DISTINCT ON` needs neither, and costs half as much.

## The cost

A join with a hint is not reordered, nor are those between it and its rank. An order by an expression of both sides, such as `ORDER BY abs(t.at - r.at)`, gets no hint.
