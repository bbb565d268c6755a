# A write stayed on two disks beside a node on a lossy link, or one that had stalled

**How it showed.** [382](382-two-disks-after-a-short-search.md) and [383](383-a-node-that-finishes-no-copy.md) left it open: such a node was not asked for the third copy, even if no other could take it.

**Cause.** A suspicion that only ranks nodes was taken to mean out of reach, and one stall ruled a node out for a minute.

**Fix.** A node on a lossy link is probed and asked like any slow one. One that has stalled gets five seconds for a copy that no other node can take. If that fails, it is left alone for five seconds,
so a commit of many segments does not wait for each.

**Test.** In `shards`, `a_node_on_a_lossy_link_takes_the_third_copy_if_no_other_can` and `a_node_that_has_got_over_a_stall_takes_the_third_copy_if_no_other_can`.

**Cost.** Only where the third copy has no other place: writes run at the speed of the lossy link, and beside a node that finishes no copy they wait for up to five seconds in every ten. Not measured.
