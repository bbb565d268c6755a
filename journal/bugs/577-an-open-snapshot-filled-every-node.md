# Changes behind an open snapshot filled every node

**How it showed.** While a transaction was open, 20,000 changes of rights cost every node 22 MB. Changes of nodes and shards piled up in the same way.

**Cause.** Voters and followers kept every version of these records since the GC watermark in memory, and the feed sent all of them in one message.

**Fix.** Only the latest records are in memory. One that is replaced or removed goes to the rows on disk, under the version that ended it (`catalog-state/src/state/ended.rs`), and the feed
sends those in pieces, but for the ones that a node has already. A snapshot of an earlier version reads the ones that ended after it, outside the mirror's lock. Voters keep an index of former replicas, for the feed and for the end of a drain.
A snapshot's list of users is now an array of pointers, since each open transaction may have its own. Raising the watermark by force would have been simpler, but it fails long queries during a large move.

**Tests.** `changes_of_rights_behind_an_open_snapshot_take_no_memory` in `tests/users.rs`, and `ended_records_come_in_pieces_..` in `catalog-copy/src/tests/feed.rs`. `history.rs` beside it compares every version on followers that are fed at random.

The first now warms up for 200 rounds and not 50, since the catalog's caches take about 7 MB to fill. One node stayed at about 18 MB from 45,000 changes to 80,000.

**Cost.** The catalog's format on disk and the feed's on the wire changed. A node that first meets an old snapshot reads all records that have ended since. Each node still keeps two numbers in
memory for each of its own former replicas, whose files it also keeps. No time was measured.
