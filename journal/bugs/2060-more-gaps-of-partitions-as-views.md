# More gaps of partitions as views

**Found by** independent tests of the fix of bug 2051, which had caused the first two.

| How it showed | Cause | Fix |
|---|---|---|
| A detached partition could not be attached again | It now has its parent's foreign keys, and any with an action was refused | Foreign keys are compared with the parent's |
| In a write to a partition with its own order of columns, the whole row had the parent's | Only `RETURNING *` was put in order | Every scope of the target is |
| `ATTACH` dropped a foreign key without an action in silence, so `TRUNCATE .. CASCADE` left the rows | Such keys were not looked at | One that the parent lacks is refused, as any other constraint is |
| Nobody could read a partition whose owner was not its parent's | As a view, its owner needed `SELECT` on the parent | It needs none. See `a_partition_may_have_another_owner_than_its_parent`. |
| `ATTACH` of a table that a view reads did not ask whether a foreign key references it | It skipped the checks of a `DROP` | It is refused with 0A000 |

**Tests.** The end of `tests/sql/partitions.slt`.
