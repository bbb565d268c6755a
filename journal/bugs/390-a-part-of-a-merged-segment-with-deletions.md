# Reading a part of a merged segment with deleted rows failed

**How it showed.** In a new test of [parts](384-a-lost-file-stopped-a-split.md). A compacted file was lost, its shard was split, the file came back, and a deletion vector bore on it. The scan panicked.

**Cause.** A compacted segment stores its rows' ids, and a scan reads them to make a bit for each row of the file. That inner read was narrowed to the part too, so it gave too few bits.
Loaded segments have no stored ids, and only those had been tested.

**Fix.** Ids are read from the whole file.

**Test.** `parts_keep_their_rows_through_deletes_cuts_compactions_and_sweeps_and_for_older_snapshots`, in `shards`. It also covers more vectors than a window lists, and parts that are cut.

**Cost.** None.
