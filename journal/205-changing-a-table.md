# Changing a table while it is read and written

**Problem.** Nothing takes a lock, segments never change, and views were kept as text. Yet a row must never be lost or lie under
the wrong key, and a view must not change its meaning. The options were reasoned about; only the chosen ones were built.

| | Option | Why not |
|---|---|---|
| A new key | Empty the table and fill it again, under its own id | Manifests, caches, statistics and compactions all go by the id, and each would have to learn that it can mean two layouts. |
| | Hold writers back while the rows are copied | That is a lock, and its holder can die. |
| | Copy again what was written meanwhile | It would let writers carry on, but deletions name row ids, which the copy changes. |
| | **Write a new table, and swap the two in the commit** | Chosen. To all below the catalog it is a CREATE TABLE AS and a DROP, which were already tested under faults. |
| Views | Keep the search path with the text | A later table of the same name, earlier in the path, would capture the view. A rename would break it. |
| | Refuse to alter what a view reads | It forbids the commonest change, a new column. |
| | **Keep what each name meant, with the columns' names of that day** | Chosen. No ALTER touches a view, so none can race with a CREATE VIEW. |

The catalog notes the last version in which a client wrote to each table, and refuses the swap if that is after the copy's snapshot.
Compactions and splits do not count, or a table could not be changed for minutes after a load. A write to the old id fails with 40001.
**The price is that writers who never pause always win,** and the change fails only at its end.

A new column costs nothing: a scan makes NULLs for the positions that a segment lacks. Reading the code for this turned up three traps.

- A compacted segment stores its rows' ids right after its last column, which is where the new one would be looked for, by pruning too.
- A compaction took the table's definition from one snapshot and the segments from a later one, so it could have dropped a new
  column's values. It now uses one snapshot, and a scan refuses a segment that is wider than its table.
- ANALYZE publishes at once, so statistics can have a column whose transaction was rolled back. They are fitted to the table's types when read.

**What we got wrong.** The default path begins with `$user`, and our default user is `shardline`. On the first run every CREATE TABLE
was refused for being in the system's schema.
