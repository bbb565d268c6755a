# A wider number and a constant default rewrite nothing

**Problem.** `ALTER id TYPE bigint` and `ADD COLUMN .. DEFAULT 0` copied the whole table. They needed room for two tables, ended its bookmarks and derived tables, and failed every write that was under way.
Migration tools send both all the time, and PostgreSQL does the second at once.

**A wider number.** The files need no mark of their type, which was our first plan.

- Differences are packed alike for every width, and a plain page tells its width by its length. Bounds and inlined rows never had a width.
- Equal values hash equally in every type, so no row changes its shard, and the indexes of keys stay right. Only the cache of decoded pages had to learn the type.
- It covers `smallint` to `integer` to `bigint`, and more digits at the same scale. Another scale, or an integer that becomes a numeric, changes the stored digits and the bounds, and still rewrites.

**A constant default.** The options were compared by reading.

| | |
|---|---|
| Let the binder read the column as `coalesce(c, default)` | Wrong for a row in which it was set to NULL |
| Let the binder decide by the row's id | Ids are given out when a write begins, so a write that overlaps the change is on either side |
| **A row that does not store the column has its *missing value*,** as in PostgreSQL | Segments and inlined rows already know how many columns they have. Scans, pruning and the statistics take the value where they took NULL |

**The traps.**

- Compaction and splits leave out the last columns if they are all NULL. Such a column would have come back as the default, so one with a missing value is always stored.
- The cache of decoded inlined rows was keyed by the columns' types. A transaction that adds a column and rolls back would have left its default for the next.
- A write that began under the old definition now commits, since its rows read rightly. But it must not read later rows with its narrower type to check its keys, so it gets 40001 in that case.
- A scan that tests a new constraint fails beside writers, and a rewrite does not. So a statement that needs such a scan still rewrites.

**Cost.** A scan repeats the value for each row, so one of more than 64 bytes is still written out. Nothing was timed: the change touches only the catalog.
