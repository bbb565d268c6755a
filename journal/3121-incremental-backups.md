# An incremental backup compares values

**Problem.** Every backup wrote all rows. The aim was that a change of 1% of the rows writes at most 3% of the first backup.

**Options.** They were compared by reading, and only the last was built.

| | |
|---|---|
| Copy the segments that the folder lacks | Compaction and splits rewrite files whose rows have not changed, and a backup would no longer be plain Parquet that fits any cluster |
| Read the changes since a bookmark | It costs only the changes. But a bookmark holds the GC watermark, and ends after an hour under writes, so a nightly backup would find it gone |
| Keep a hidden clone in the cluster, and compare row ids with that | It costs a scan of ids. But every backup folder would own state in the cluster, which must give way for room, and a rebuilt table has new ids |
| Save row ids beside the rows | The same cost and no state. But no existing backup has them, so the first increment would be a full one, and two more columns would break `load` of a backup's folder |
| **Compare digests of the rows' values** | It needs nothing from the cluster, continues any older backup, and a table that dbt rebuilds each night with the same rows costs nothing |

The price is time: all rows pass through the command, and the earlier files are read again. That reading is also what refuses to build on a damaged backup. Saving ids is the way to make it fast, if that is wanted.

The digest is of a row in COPY's binary format, which is what a restore would send for it. So if the two sides should ever encode a value differently, the row is saved again, and is never lost.
Rows that are gone are listed by their positions, at about one byte each. Their digests would take twelve.

Each increment has a whole manifest that names all files which it uses. A restore then has no chain to apply, and a missing increment spoils only the snapshots that use its files.

**A restore to a time between two snapshots is refused.** Nothing in the folder says what happened in between.

**Result.** A table of 200,000 rows took 4,451,518 bytes in its first backup. After an update of 1,997 scattered rows, the increment took 50,247 bytes, or 1.1%, with its manifest. Its time on a large table was not measured.
