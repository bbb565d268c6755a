# Checking derived tables and keys from outside

Derived tables are on by default, so a mistake in one changes the answer of a query that never asked for it. The planner's random tests cover the algebra on imaginary nodes, where there is no storage and no DDL.
The fuzzer against PostgreSQL has storage, but its tables stand still while it asks, and a random query hardly ever matches a rollup.

## Options

| | |
|---|---|
| Compare `reuse = always` with `off` | Needs no other server, but misses whatever both plans share, such as a wrong write |
| Add derived tables to the Rust fuzzer | It would have to derive a definition from each query, which is what the code under test does |
| **Draw a definition first, and then queries from it** | Chosen. About seven plans in ten read a derived table. It is Python, so it runs on any binary without a build |

For keys, each write appends its own token to a row, as in Jepsen's list-append test. The last value is then that row's whole history, so one pass finds lost, doubled and stale writes.

## What was found

| bug | how |
|---|---|
| [Deleted rows were taken to meet a later `NOT NULL`](bugs/1503-a-constraint-younger-than-its-rows.md) | By hand, after asking what the planner believes of a column that need not hold for older rows |
| [A copy kept deleted rows](bugs/1524-conditions-on-row-ids-pruned-loaded-segments.md) | By `reuse_fuzz.py` |
| [XX001 beside `ADD COLUMN`, and a default that stored NULL](bugs/1602-definitions-that-changed-beside-a-key-or-a-default.md) | By interleaving two transactions with DDL: the first at random, the second by hand |
| `SET row_security = off` did nothing, since a merge had left the setting in the list twice | By hand |

None of them needed a fault. Killing and pausing nodes found nothing.

## A wrong guess: small tables are enough

Small tables give more queries a second, and more empty groups. The first 14,500 queries, on up to 1,500 rows, all agreed, and the bug of the copies was there all along.
It shows only where a plan hands the ids of the copy to the scan of deleted rows, which it does if those seem many. Once refreshes were made rarer:

| rows in a table | seeds | of them failed |
|---|---|---|
| 4 to 1,500 | 16 | 1 |
| 8,000 | 18 | 3 |
| 100,000 | 8 | 2 |

So the number of queries says little. What counts is the number of different plans, and long lags give more of those. The defaults now include 8,000 rows, and forced broadcasts and shuffles.

The first run with the adviser built nothing in 200 seconds, since hardly any shape came twice. That mode now repeats ten queries.

One difference was PostgreSQL's mistake: version 15 does not put the total first in `WHERE g = 2 GROUP BY ROLLUP (g) ORDER BY g DESC`. Queries with grouping sets now get no `LIMIT`.

## Not covered

Derived tables with floats, intervals, arrays or enums; small memory budgets; cut links and failing disks, which only `check/run.py` makes, and that has no keys or derived tables of its own. Failed seeds are not shrunk.
