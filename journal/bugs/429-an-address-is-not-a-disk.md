# A node that had come by a voter's address testified for it

**How it showed.** In the simulation, six nodes restarted and a node without a vote got the address of the one voter that remembered a commit. The others did not wait for that voter, and denied the commit.

**Cause.** Any member with a higher id that answered at a voter's address was taken for that voter's wiped machine, and so for an empty disk.

**Fix.** A node is told at its join whose address it has taken, and keeps that in its identity. Only those count as replaced by it.

**Test.** `simulation`: `a_node_that_has_come_by_a_voters_address_does_not_testify_for_it`, which fails without the fix. `the_cluster_comes_back_at_shuffled_addresses` found nothing more.

**Cost.** The identity's format changed. A *new* node at a voter's address still counts as the operator's word that its disk is gone, as documented.
