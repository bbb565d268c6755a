# Deleted rows whose ids lie far apart

**How it showed.** A table kept one row in 64 of its load, and was compacted to a segment of a million rows. After a DELETE of most of those, counting the rest took the node to 66 of 64 MiB. Merged inserts of single rows, and the pieces of a split, have such ids too.

**Cause.** A scan put all deleted ids of a segment into one sparse bitmap, and a compaction all that its job dropped. That takes a few bits for each of neighbouring ids, but 25 to 50 bytes for one that stands alone.

**Fix.** A set of ids is full at 3 MiB. A scan then strikes those rows out, and goes on with an empty set. A window with many vectors does the same, and keeps a bit for each row in place of the ids. A compaction halves the ids by a hash until each part fits, and reads its vectors once for each part.

**Test.** `tests::sparse_ids` in `shards`. Before the fix, its scan reserved 21 MiB.

**Cost.** A segment's ids are read once for every 100,000 deleted ones that lie far apart. In a shard with more than 256 vectors, the live rows are worked out even for segments that the filter rules out.
