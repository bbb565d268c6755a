# A write was confirmed on two disks although other nodes were free

**How it showed.** With one node of five down, a write was confirmed. Two disks were lost 20 seconds later, and the write with them.

**Cause.** Two replicas of three were enough, and no third copy was made before `--lost-after`.

**Fix.** The writer makes another node a *stand-in* of the shard, and sends it the copy (`shards/src/stand_in.rs`). A stand-in has a generation and follows the
manifest as a replica does, so the sweep, the scrub and splits treat it alike, but it fetches only segments with fewer than three holders. The rebalancer adds one for
segments that were confirmed on two. Three copies with stand-ins are enough for a commit, so writes now go on with two replicas of a shard down.
An ordinary incoming replica would have done too, but each restart of a node would then have copied all of its shards.

**Test.** `copies::a_write_is_on_three_disks_although_replicas_are_down` and `copies::a_write_on_two_disks_gets_its_third_as_soon_as_a_node_can_take_it`.
A simulation demanded that a write fail while two replicas hang. It now demands that only if too few nodes can stand in, and otherwise three copies.

**Cost.** While a replica is out, each of its segments is sent and synced once more, after the others, and a shard's first such write adds an entry to the catalog's log.
Meanwhile a voter reads all listings every 10 seconds. The catalog's format and the wire's changed.
