# A crowded link that was then lost

**Found by** reading ([971](971-a-lost-link-after-a-cut-off.md)). In the simulation, a node's link lost most packets for 20 to 55 seconds, and then its link to the leader was cut. In three seeds of eight, statements waited 10 to 16 seconds, where 5 are promised.

**Cause.** The rest between two searches for a detour doubles up to 16 seconds while they keep finding that the link works. No alarm was heard during a rest.

**Fix.** Such a rest ends at an alarm from a connection that has had no answer for three seconds, not even to its probes.
To end it at any alarm would search a crowded link all the time, and each needless detour ends connections.

**Test.** `a_link_that_is_lost_after_it_was_crowded_costs_a_short_delay` in [links.rs](../../crates/simulation/src/links.rs). It passes with 20 seeds.

**Cost.** A link so crowded that probes are lost too is searched more often. No format changed.
