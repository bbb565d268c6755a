# Where a table's defaults, constraints and comments live

A dump of a PostgreSQL warehouse failed on defaults, checks, serials and comments, and pandas on `CREATE INDEX`. All of these need state for each table.
`Table` and `View` are stored structs, and so are frozen.

## The record

| Option | For | Against |
|---|---|---|
| A second object for each table in the catalog | `Table` stays small | It needs its own `Change`, its own conflict check, and a line wherever a table is dropped, replaced, staged or counted. Every binder of a write must fetch it. |
| A twin of `TableColumn`, through its `not_null` | Properties move with their column | No place for a table's own checks and comments. Segments, files and views all build `TableColumn`s. |
| **A twin of `Table` and of `View`, through their last fields** | `Expect`, `AlterTable`, `ReplaceTable`, the quota and staging cover it unchanged | Whoever reads a definition decodes its comments. Two comments on one table conflict. |

Only the last was built. Plans name tables by id, so the larger definition never travels with a query. In memory it is a struct of maps. Stored, it is a list of an enum, which can grow.
A table without properties keeps its bytes. Schemas have no struct to grow, so their comments are objects of their own.

Each change holds a whole definition, and tools comment on every column in one transaction. With 300 comments of 300 bytes, that would be about 27 MB of copies (computed, not run).
So a comment replaces the change before it, if that made the same definition. A savepoint keeps that one change.

## Expressions are text

A bound expression names functions by ids that belong to the wire format, and has the session's time zone and `now()` folded in. So defaults and checks are stored as text, as views are,
with the clock by which their quoted times were read. A rename of a column edits the text at the identifiers' places. A quoted default gets its type appended, as in PostgreSQL:
without that, `'yes'` on a boolean would mean the text "yes" after a change of type.

## Where a CHECK runs

In the writer, beside NOT NULL, it would need expressions in the sink and a binder on each node. As a filter in the plan, the planner might merge or move it, and so test rows that are never written.
It is a volatile function around one output column instead. The planner already never evaluates such a thing for other rows. The column is outside the key, so colocated inserts stay in place.

| Two million rows, three nodes on four cores of a busy machine | Three runs |
|---|---|
| `INSERT .. SELECT`, plain | 718, 271, 265 ms |
| with `CHECK (a > 0)` | 509, 249, 359 ms |
| into a table that is distributed randomly | 558, 485, 780 ms |

## Conflicts

A writer's commit already checked that its table had not been renamed, and a rename that nobody had written. Both used one predicate. It now also fails for a new check, a new NOT NULL
or another sequence, which gives both directions at once. A view and a dropped column needed two new premises, since the catalog cannot tell which columns a view uses.

## Backups

A definition is now several statements in one text, and the manifest is unchanged. An older build refuses such a text, and does not restore half of it.
A restore does not test CHECK again. `CHECK (extract(hour FROM at) = 0)`, met in Tokyo, would otherwise make a backup that cannot be restored in UTC.
The loader first learnt of defaults from a new column of `shardline.columns_of`. That changed the answer of a documented `SELECT *`, so it reads the table's definition instead.

## The catalog's queries

Tools ask about constraints in SQL that DataFusion cannot plan, and that had worked only because `pg_constraint` was empty. One CHECK anywhere broke ADBC's list of tables, on a lateral `unnest`.
That form is now rewritten, a query for keys alone is still known to be empty, and the tables of the client tests have a CHECK.
