# A dead voter's vote waited for a node that could not take it

**How it showed.** It is what [878](bugs/878-a-node-that-cannot-vote.md) left. Of seven nodes, the sixth could not open its voter's file. A voter died, and its vote never moved to the seventh.

Found by: the review of 878, in the simulation.

**Cause.** The leader chose the same node at every try. That node passed its probes, so no verdict took it out of the choice.

**Fix.** A learner that is behind, and whose log has not grown for 20 seconds, is left out of the choice, unless that would leave fewer voters than there are. One that is being sent the whole state is never left out, so a large catalog may take as long as it needs.
The node stays a learner while there is a vote to be had, and is chosen again as soon as its log grows. So slow nodes do not undo each other's progress, and one that is mended gets the vote.

Only the choice has changed. A node still gets its vote only when it has caught up, and a majority of the new voters has too.

**Tests.** In [first_node.rs](../crates/simulation/src/first_node.rs): `a_node_that_cannot_vote_keeps_no_other_from_the_vote_of_a_dead_voter`, which was expected to fail, and now also has a dead leader, two dead voters and two such nodes. All four seeds failed before.
And `a_node_that_was_passed_over_gets_the_vote_of_a_dead_voter_once_it_is_mended`, whose second seed did. No test holds a transfer of the state for 20 seconds.

**Cost.** Each such node delays the vote by 20 seconds, and does so again under a new leader. The leader goes on calling it about once a second. No format changed.
A drain still waits for such a node if no other can take the vote.
