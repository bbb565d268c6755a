# Clones, and past states that are clones

## The problem

A `DROP TABLE` or an `UPDATE` without its `WHERE` could be undone only from a backup. A copy of a table for a test cost all of its bytes.

## What holds the past

The options were compared by reading, and only the last was built.

| Option | |
|---|---|
| Hold the GC watermark for a day | Every version could be read. But it keeps all garbage of all tables, inlined rows are capped at 1 GiB, and moves and repairs see only present listings, so one move would lose the past |
| Hold chosen versions, as `Readable` does | It keeps less, but has the same flaw with moves, and the watermark would still stand for a day |
| Rename a dropped table into a hidden schema | No listing is copied. But the id would live on, and every check that a writer's table is gone would have to learn of that. It does nothing for `UPDATE` |
| **A hidden clone for each state that is worth it** | One mechanism for CLONE, UNDROP and time travel. To moves, splits, repairs and flushes it is a table |

The price is that only some states can be read, and that keeping one writes a listing for each of the table's segments while all other commits wait.
So a state is kept when the change that ends it is in proportion to the table: a tenth of the rows deleted, or half as many added. For additions a tenth would keep the first ten of sixteen parallel loads,
which lists 55 loads' worth of files for 16. A half keeps two. Tiny tables make every write large, so below 1,000 rows there is an allowance.

The clone is published as a version of its own, between the check of the commit and its writing. So no check of a user's commit, on names, quotas, rights or dependencies, ever sees it.

## What had to be found

- **The file index** of a node was keyed by segment and manifest. The table is now part of the key, and any listing keeps the file.
- **Replicated tables** live at a hash of their id, and a vector applies to a segment only if their hashes overlap. A clone has another id, so its own deletions would have missed the shared segments.
  Those are now listed as narrow, which overlaps everything. Storing the home as a property would have needed a definition in the feed, which has only ids.
- **Inlined commits** are copied under their old versions, since each has the ids of its own write. A node's cache of the feed believed that it had all commits since some version, and would have given a clone none. It now knows when a clone began.
- **A split** would have cut a shared file once for each table, and so multiplied the disk by the number of states. It cuts once, for all whose definitions read the file alike. Repair and the scrub also read a file once.
- **A clone's transaction** cannot list the segments of its snapshot, whose holders may be stale or whose shards may be split. The commit shares the newest. Rows keep their ids through all upkeep, so that is the same table unless somebody wrote, which is a premise.
- **The write that fills the disk holds a snapshot that sees the history.** Dropping states would have freed nothing until it had failed. So on a disk that is over half full, no snapshot keeps the files of a dropped state.

## Time

| Option | |
|---|---|
| Sample the version every few seconds | Free for commits, but a state's beginning is then known only roughly, and `INSERT; SELECT now(); DELETE` could not be read |
| An object for each table's last write | Every node would have it, but a small commit would no longer be only an `Unflushed`, which its fast paths rest on |
| **A row on the voters for each table** | Two more row writes for each commit, and one call when a query names a time |

The time comes from the coordinator, since the state machine has no clock. It is raised to follow the last commit's if it is up to five seconds behind. Raising it always would let one clock that is a year ahead spoil every later time.
If two states claim one time, the query is refused.

## Room

A fixed share of the disk would refuse to keep a dropped table that is a third of it, on a disk that is otherwise empty. The rule is instead that history may take as much as is still free.
We also considered retrying a write that met a full disk, after giving history up. The files of its first attempt stay until its transaction ends, so the second would need twice the room.

## What it costs under small commits

Three nodes held a table of 500,000 rows, in 49.4 MB with all replicas. It got 2,800 commits of one row, half of them updates of uneven keys. Those alone kept no state.
Seven renames of a column stood in for seven of the hourly states. There was one run of each, side by side on a crowded machine.

| | Files afterwards | CPU for each commit, with all upkeep |
|---|---|---|
| `--history 0` | 49.8 MB | 8.0 ms |
| With seven states | 50.8 MB | 8.2 ms |

So a state cost about 0.15 MB: the flushed and merged files of the latest commits. The large files were shared throughout. A table whose large files are all rewritten within each hour would cost its whole size for each state.
A clone of the table took 25 ms and no byte. The time for a table of 100,000 segments was not measured.
