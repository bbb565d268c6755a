# Three costs of partitions and views that stay

## Inserts beside reloads of other partitions

We suspected needless conflicts. On three nodes of a crowded machine, three clients inserted single rows into one partition for four seconds.
Two others each reloaded another partition with 200 rows, without a pause. The table has the inserts of two runs.

| the others | 7cc14ac4 | 2c573293 |
|---|---|---|
| do nothing | 934, 863 | 768, 612 |
| send `TRUNCATE` and `INSERT` apart | 539, 313 | 373, 416 |
| send both in one transaction | 651, 568 | 186, 35 |

No statement failed, so the guess was wrong. By reading, the time goes to turns. The catalog sees no rows, so every write overtakes a reload, which then holds the table's turn while it
compares the new rows with its bound ([2050](2050-a-partition-has-the-conflicts-of-a-table.md)). That check is what keeps two reloads from doubling a partition, so it stays.
To avoid the turn, each commit would have to tell the catalog which partitions it has reached, at a cost to every insert through the parent. We have not built that.

## Attaching a referenced table

A foreign key names a table's origin, and a partition has none. We weighed three ways and built none.

- Dropping the key, as 7cc14ac4 did, was the bug.
- Pointing it at the parent needs no new format. But after a `DETACH`, a `TRUNCATE .. CASCADE` of the parent would empty a table that never referenced it.
- A key that also names a bound is right. It needs a new format, and cases in `DROP`, `DETACH`, `TRUNCATE`, the commit's checks, `pg_catalog`, Flight and backups.

## What EXPLAIN tells of a view's hidden rows

Plans without the table's sample would mend the estimates, and nothing else: `EXPLAIN ANALYZE`, the query's profile and its bytes tell the same, exactly.
The cause is that a reader's condition runs below the view's joins. Forbidding that would make every lookup through such a view a scan, which is why PostgreSQL leaves it to `security_barrier`.
