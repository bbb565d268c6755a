# A busy node was taken for a straggler

**How it showed.** On 400 nodes, up to seven sound nodes were quarantined while the cluster grew, and eight in an overload. In a second run all eight were on the one machine that was full. Each quarantine made the replica groups larger.

Found by: an independent run of the main job at full size, and a review of the design.

**Cause.** Three rules were too quick.

- The nodes of a full machine are late more often than their peers, so they passed every test for a straggler.
- One query's accusation quarantined a node for everybody.
- The nodes that vouched for a better pace could have measured it at any earlier time, before their own machine became busy.

**Fix.** While a machine is over 80% busy and [can still shed more](../4090-reads-leave-a-full-machine.md), the leader drops complaints of its nodes, and no query starts again for them.
A quarantine takes a second accusation, between two seconds and a minute after the first, unless the node has lately had one. A pace counts only if its work was done while the suspect was slow.

A fixed age of one second was the first idea. But in an old attempt a suspect speaks only after a quarter of its age, when the sound nodes have long been done, so it would never have been left.

**Test.** `a_node_that_has_long_been_idle_vouches_for_no_pace` in [unwell.rs](../../tests/unwell.rs), which was expected to fail; `a_node_that_is_outrun_is_quarantined_only_on_a_second_occasion` in [the judge's tests](../../crates/health/src/judge/tests.rs);
`a_node_is_not_quarantined_while_its_machine_is_being_relieved` in [full_machines.rs](../../crates/simulation/src/full_machines.rs).

**Cost.** A node that is truly slow costs two heavy queries a second each, where it cost one. With one node of 14 stopped for nine tenths of the time, queries of 0.3 s took 1.5, 1.5, 0.6 and 0.4 s, against 1.1, 1.4, 0.2 and 0.3 before.
On a machine that is being relieved, such a node is left later.
