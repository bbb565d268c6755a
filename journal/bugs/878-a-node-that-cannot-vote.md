# A node that could not vote kept the catalog at two voters

**How it showed.** In the simulation, while [875](875-one-stuck-joiner-kept-all-votes.md) was reviewed. One joining node could not make its voter's file. The catalog got its second voter, but no third, though sound nodes joined.

**Cause.** Only a lone voter appointed some of the wanted nodes without the rest. With more voters, it counted on the stuck node being found unwell. That happens if its disk hangs, but this one passed its probes.

**Fix.** The rule of 875 holds whenever the leader only adds voters. All of the present ones must have caught up too, so the change can commit.

**Test.** `a_node_that_cannot_vote_keeps_no_other_from_a_later_vote` in [first_node.rs](../../crates/simulation/src/first_node.rs). Both seeds failed before.

**Cost.** While such a node is there, the leader plans its changes of voters every six seconds, not every two.

**Left.** If that node was chosen for the vote of a dead voter, the vote did not move. [850](../850-a-stuck-learner-is-passed-over.md) mends that.
