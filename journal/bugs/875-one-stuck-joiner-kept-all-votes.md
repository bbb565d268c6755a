# One joining node that was stuck kept the others from their votes

**How it showed.** By reading, after [874](874-five-nodes-and-one-voter.md), and then in the simulation: beside a joining node whose disk hung, a sound one was never ready, and the catalog stayed on one disk.

**Cause.** The leader appointed new voters only when all of them had caught up. The stuck node answered calls, and its probes had not started, so it was never found down or unwell. Before 874 it came up after ten seconds and was found unwell then.

**Fix.** After ten failed tries, a lone voter waits five seconds for the others, and then appoints those that have caught up.

**Test.** `a_joining_node_whose_disk_hangs_keeps_no_other_from_the_second_vote` in [first_node.rs](../../crates/simulation/src/first_node.rs). All eight seeds failed with the fix switched off.

**Cost.** The catalog may have two voters for a while, and then needs both.
