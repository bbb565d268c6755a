# A cluster of five was up with one voter

**How it showed.** On a busy disk `a_rolled_back_leader_catches_up_under_its_successor` lost a confirmed commit, and `a_write_is_seen_from_every_node` found one voter among seven nodes. With syncs of 0.6 seconds or more, every run of the first that got so far had one voter when it wrote.

**Cause.** A node that joined waited ten seconds for its vote, and then reported itself up without it. On slow disks the cluster thus looked whole while the first node confirmed commits alone. One old disk then lost them.

**Fix.** A node goes on waiting, and says so in its log, for as long as another is the only voter. With two voters or more, every commit is on two disks.

**Test.** `no_second_node_is_up_while_the_first_is_the_only_voter` in [first_node.rs](../../crates/simulation/src/first_node.rs). Its first four seeds failed before.

**Cost.** A second node that cannot vote, as on a full disk, is never ready. On slow disks a new cluster starts later.

Until then the first node confirms commits alone, and writes that need the waiting node's replicas cannot succeed. Wait for the others to be ready before you load data.
