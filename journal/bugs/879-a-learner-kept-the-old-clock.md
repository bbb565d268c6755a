# A learner's clock made the voters start again and again

**How it showed.** On real processes with slow syncs, the first node lost its power while it was the only voter. Afterwards it led the catalog for a quarter of a second at a time, for the 160 seconds that the run lasted, and statements got 58000.
In the simulation, one, two or three voters that all restarted beside a running learner did the same for about 30 seconds.

**Found by** an independent tester of the promises.

**Cause.** The common clock of [419](419-a-voter-restored-with-its-memory.md) begins at zero when all voters restart. A learner that has kept running answers the leader with the old one, far ahead.
The leader took itself for restored and started again. It took its clock from its witnesses, but a learner is none, so the next answer had the same effect.

**Fix.** A voter that starts again because of the answer of a node without a vote takes that node's clock on, once it has heard its witnesses. The other voters then start again once, and get the clock from it.
No alarm is left out.

**Test.** `voters_that_all_restart_beside_a_running_learner_go_on` in [first_node.rs](../../crates/simulation/src/first_node.rs). All three seeds failed with the fix switched off. On real processes, one kill of a lone voter beside a learner gave one restart, where it had given nine in 20 seconds.

**Cost.** After such a restart each voter still starts once more, which took 2 to 5 seconds in the simulation. No format changed.
