# A lost node seemed to have no replicas before they were dropped

**How it showed.** `moves::shards_that_leave_a_paused_node_and_come_back_survive_the_late_delete` failed once on a busy machine: the old replicas were never deleted.

**Cause.** By reading. Since [entry 540](540-a-drain-and-the-last-sound-copy.md) an unwanted replica stays as a stand-in until the others have been read, and no view showed it. So the cluster looked settled too early.
The test then resumed the node, whose stand-ins became replicas again, with their old files.

**Fix.** `shardline.nodes` counts the stand-ins of a lost or draining node among its `replicas`. That test is unchanged.

**Test.** `moves::a_lost_node_has_its_replicas_until_they_are_dropped` holds the drop at a gate.

**Cost.** Nothing that we know of.
