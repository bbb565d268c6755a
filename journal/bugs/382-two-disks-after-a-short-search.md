# A write was confirmed on two disks after a search that gave up early

**How it showed.** By reading, and then in tests. The search for a third copy ended after eight nodes or 20 seconds. A node that missed a probe of half a second counted as out of reach.
And the catalog left out a holder that had restarted just before the commit, and accepted the other two.

**Cause.** Limits that were meant to bound a wait also decided that two copies would do.

**Fix.** Every node is tried. A probe is waited for until the failure detector finds its node silent, down or unwell, or for five seconds. If the search has run for a minute and nodes are left to try,
the write fails with 58000. The catalog refuses a segment that has lost its third holder to a restart, and the commit makes another copy.

**Test.** In `shards`, `a_write_finds_the_one_node_that_can_stand_in_however_many_cannot` and `a_write_waits_for_a_slow_node_if_no_other_can_take_the_third_copy`.
In `catalog`, `a_writer_is_told_if_a_restart_leaves_its_segment_with_two_holders`.

**A failed attempt.** Refusing this of every commit broke a fault test whose writer cannot copy files. So the writer asks for it, with `Change::KeepThreeHolders`.

**Cost.** Only while a segment would stay on two disks: up to five seconds for a slow node, and a call to the leader every 200 ms meanwhile. Not measured. The `catalog` and `wire` formats changed.
A node that is unwell counts as unable to take a copy. For lossy links, see [391](391-two-disks-beside-a-lossy-or-stalled-node.md).
