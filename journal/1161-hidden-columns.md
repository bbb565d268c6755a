# Dropped columns and random distribution are both hidden columns

Segments, statistics and views find columns by position. So a dropped column stays, and only the binder stops seeing it. Storage, compaction and the planner did not change.

## DISTRIBUTED RANDOMLY

A split and a DELETE find a row's shard from its key's hash, so a table cannot do without a key.

| Option | Against |
|---|---|
| The first column | People choose RANDOMLY just when no column is even. |
| All columns | Equal rows share a shard, every UPDATE moves its row, and every DROP COLUMN is a rewrite. |
| A third kind of distribution | Splits, deletions, exports and the validator would each need a case. |
| **A hidden column of random integers** | Space: 103.5 MB against 76.2 for six million narrow rows, or 4.5 bytes a row. |

Only the last was built. A smallint would halve the cost, but its 65,536 values spread unevenly over thousands of shards.

## Which columns a view uses

Nothing stores that, and old views cannot be made to. So DROP COLUMN binds each view that reads the table. Two simpler tests are wrong:

- The columns that the view's plan reads. `SELECT a FROM (SELECT * FROM t) x (a, b, c)` reads one, and means another once an earlier one is gone.
- Whether the view still binds without the column. In a subquery, the name may then find a column of the outer query.

So the binder notes each name, `*`, USING and alias.

## What is rewritten

A change of type rewrites the table under a new id, unless it only lengthens a text. So does ADD COLUMN with a default. PostgreSQL keeps such a value in the catalog instead.
Here scans, pruning, statistics and compaction all take a missing column for NULL, and compaction leaves out last columns that are all NULL, which would turn a written NULL into the default.

| Six million rows, three nodes on four cores of a busy machine, one run | |
|---|---|
| `DROP COLUMN` | 21 ms |
| `ADD CHECK`, a scan | 42 ms |
| `ADD COLUMN .. DEFAULT`, a rewrite | 828 ms |
