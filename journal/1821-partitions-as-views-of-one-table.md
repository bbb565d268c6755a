# Partitions as views of one table

## The problem

A dump of a warehouse with one partitioned table lost that table. Its partitions loaded as ordinary tables, and every query of the parent failed.

## The options

| Option | Reads | Writes | What could go wrong unnoticed |
|---|---|---|---|
| Partitions hold the rows, as in PostgreSQL | The parent is a `UNION ALL`, so hundreds of scans, with no common statistics or derived tables | Every write goes to one table today. COPY, MERGE, upserts and keys would all need routing | Little, but it is a second path for all writes |
| The parent holds them, and a partition is a table without rows | As any table | As any table | Whatever reads all tables, such as a backup or `pg_dump`, would save each row twice unless it was taught otherwise |
| **The parent holds them, and a partition is a view** | As any table | As any table, with one more check | Code that knows nothing of partitions sees a table and some views, and is right |

Only the third was built. It needed no change to the planner, the executor or the storage.

What it costs: attaching, detaching and dropping take time in proportion to the rows, where PostgreSQL only changes its catalog. A dump attaches empty tables, so it does not pay that.

## Races

The parent lists all bounds, so two statements that add overlapping partitions both alter it, and one fails. A writer's commit already checks that the table has no new constraint.
A lost bound now counts as one, and a gained bound does not, so a nightly job that adds tomorrow's partition disturbs no load. `tests/partitions.rs` runs each pair in both orders.

## The check of each row

An `OR` of a thousand daily ranges would be bound for each statement and tested for each row. Ranges that adjoin are merged first, so the usual table tests two comparisons, and one with a default partition none.
Whether two ends adjoin is decided by their text, which can only miss a merge. Whether bounds overlap is decided by the type's own operators, since `2` and `2.0` are equal.

Hash partitions are refused. Which partition has a row depends on PostgreSQL's hash functions, and with any other the same query of a partition would give other rows.

## What the independent check found

Our claim that code which knows nothing of partitions is right had a hole. The parser drops `ONLY`, since no table inherited from another. So `DELETE FROM ONLY parent`, which deletes nothing in PostgreSQL, deleted every row.
It is now refused. The word is gone before there is a syntax tree, so a statement that has named a partitioned table searches its own text for it.

We had also let a partition be dropped beside a writer if a default partition could take the row. But a row that was written to the dropped partition by name then showed up in the default. Every drop now conflicts.
