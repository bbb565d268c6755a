# A drain deleted the last sound copy

**How it showed.** One bit flipped on the node that stayed. After the other was drained, queries gave XX001.

**Cause.** A drop went by the catalog's holders, whose checksums could be a day old.

**Fix.** A replica that is not wanted is *retired*: it becomes a stand-in and keeps its files. It is dropped only after the nodes that stay
have read their copies from disk (`shards/src/release.rs`). A bad one is reported and fetched again, from the stand-in if need be. This goes for every move.

**Test.** `copies::a_drain_has_the_copies_that_stay_read_and_repaired_first`.

**Cost.** A move reads its shard on three more nodes, within `--move-rate`, and takes one more step in the catalog. Disk space comes free that much later.
The catalog's format and the wire's changed.
