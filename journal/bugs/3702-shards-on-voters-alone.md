# Seven to nine nodes, and a first write, kept shards on voters alone

**Found by** two independent tests of the operator's tools.

**How it showed.** Eight nodes lost rows of an old table with their voters. So did ten nodes, if the voters were lost within five seconds of the first write, although the cluster looked settled.

**Cause.** The rule that keeps a replica off the voters was off below ten nodes. The first layout ignored it, and the first write did not wake the rebalancer.

**Fix.** The rule holds from seven nodes on ([3700](../3700-what-a-recovery-must-not-undo.md)), and from cluster version 10 the first layout follows it. A first write or a change of voters wakes the rebalancer. Balancing no longer takes a shard's last replica off the other nodes.

**Test.** `from_seven_nodes_on_even_the_first_write_outlives_the_voters` in the simulation, and two tests in `placement`.

**Cost.** Clusters of seven to nine nodes move a few replicas once. Two of seven nodes hold a sixth more than the average.
