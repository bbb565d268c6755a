# All listings of a shard at once

**How it showed.** While one node of three was down, 20,000 inserts of one row made a table unreadable, and took a node to 128 of 64 MiB.

**Cause.** Compaction rests while a replica is down. Scans, compaction, the filling of caches and a voter's answer each held all of a table's listings in a shard, at 3 KB each.

**Fix.** The catalog gives listings in pages of 128, by id. A scan opens 256 at a time, with the deletion vectors that bear on them. If a shard has more vectors than that, it reads them a few at a time into a set of the deleted rows of those segments. Compaction looks at 1,024 segments at a time, merges vectors by themselves while there are more than that, and commits once its jobs have that many listings.

**Test.** `shapes::thousands_of_segments_are_read_by_many_scans_at_once_and_then_merged`. `shapes::rows_stay_deleted_under_more_deletion_vectors_than_are_listed_at_once` checks the new way of reading. The unit tests of `catalog` and `shards` run with pages of 3 and windows of 8.

**Cost.** The wire format changed. A shard with more than 256 segments of a table has its listings read two or three times for a scan, and with more than 256 vectors once more for each window. Its rows come in the order of their load only within each window. A node without a replica of the shard makes a call for each page.
