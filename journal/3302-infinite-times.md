# How `infinity` is stored

## The problem

Tables with a history end their open rows at `infinity`. No stored value may change its meaning.

## Options

| | the ends of the integers, as in PostgreSQL and DuckDB | day ±100,000,000 and its midnight |
|---|---|---|
| the key hash, by which a date meets a timestamp | needs a case, in a frozen function | unchanged |
| pruning a date by a timestamp, and casts between them | each needs a case | unchanged |
| Arrow, Parquet and the bounds of a lake's files | unchanged | translated |
| a place that was forgotten | loses rows of a join or a scan | shows a date in the year 275,760 |

The second was chosen for the last line. Finite dates end at day 94,974,372, so nothing stored has such a value, and all
arithmetic checks that range, so no sum lands on it.

An older build would print it as a far date. So each node refuses to read one until the cluster is at version 9. The check is in
the one function that makes the value, since texts are also read while a query runs, where the binder cannot see them.

## What can now fail

`date - date`, `timestamp - timestamp` and `age` fail for an infinite argument, and the planner is told so. No plan snapshot
changed.

`extract(year ..)` of it is an infinite numeric in PostgreSQL, which we lack. NULL, as in DuckDB, would silently drop the open
rows from `extract(year FROM valid_to) >= 2024`, so it is an error. The first attempt told the planner that too. But then no
year could be computed before a join, in every query, for the sake of a rare value, and a test says that it must not be so.
So the planner is not told, and only a guard in the same expression protects it. That is a known issue.
