# A partition was taken for the view that stores it

**Found by** independent tests of definitions, and of dumps. None needed a second session.

| How it showed | Cause | Fix |
|---|---|---|
| After `RENAME COLUMN`, a view of a partition read another column | A view's reader got its present names, since no other view can change them | A reader gets the names that it recorded, as for a table |
| `LIKE` a partition copied no default, constraint or key | The view has none | It copies the parent's, in the partition's order |
| `shardline load` into a partition stored NULL for a column with a default | It looked for defaults in the partition's own statement | It asks for the parent's |
| A detached partition lost its foreign keys | It is made by `LIKE` | They are copied |
| `ALTER TABLE ONLY parent DROP COLUMN` dropped the partitions' values | `ONLY` was ignored in every `ALTER` | It is refused where PostgreSQL refuses it. Dumps use it for keys and defaults, which pass. |
| A temporary table could be attached, and then its parent could never be dropped | No check | 42809 |
| A table with another order of columns could not be attached, so a dump lost its rows | Columns were compared by place | They are paired by name |

Giving such a table its parent's order would have been less code. But `INSERT INTO partition VALUES ..` and `COPY` would then have put values into other columns than in PostgreSQL.
So the view keeps the order, and a backup lists it.

**Tests.** The end of `tests/sql/partitions.slt`, and `loads_and_backups_know_a_partitions_defaults_and_its_order_of_columns`.
