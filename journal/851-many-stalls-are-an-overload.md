# Many nodes that stalled together were all blamed

**How it showed.** As [833](833-an-uneven-overload.md) says, and then in the simulation: the disks of 8 nodes of 20 stalled for 12 seconds, and a write through one of them failed with 58000.

Found by: a load into 400 nodes on one machine.

**Cause.** Each node was compared only with the median of nine peers. So up to half of the cluster could be blamed at once.

**Fix.** The judge counts the nodes that have reported a stall in the last ten seconds, while they had no verdict. The failure domain with the most is left out, unless it is the only one, so a rack whose storage hangs is gone around as before.
While they are more than a tenth of the nodes, and more than four, a node must report its stall for 12 seconds to get a verdict. The first to report are blamed before the others are heard, so verdicts of the last 3.5 seconds are taken back.
Errors and links do not count, and are judged as before. So is the leader: every statement needs it, and the judge's clock slows down when it is starved.

A verdict is in no safety argument, and one that is withheld only makes a write wait for more of its replicas.

**Tests.** In the [judge's tests](../crates/health/src/judge/tests.rs), `an_overload_that_stalls_two_fifths_of_the_nodes_first_blames_nobody` and `the_first_victims_of_an_overload_are_cleared_when_it_shows_but_a_node_that_was_sick_before_is_not`. In
[hung_disks.rs](../crates/simulation/src/hung_disks.rs), `when_two_fifths_of_the_disks_stall_for_a_while_no_verdict_stands_and_no_statement_fails`. All three failed before, and the last now passed in each of 60 seeds.
Four more beside them check what must stay: a few nodes, a whole domain and the leader are blamed at once, and many that stay stalled are blamed in the end, with no late error.

**Cost.** Availability. If so many nodes are really sick together, or one falls sick during such an overload, statements wait for them 12 seconds longer: up to 22 instead of 10. A new leader counts those 12 anew. No format changed.

**Not chosen.** To give no verdict at all while many nodes stall. Only a disk that hangs is given up without one, so statements would wait for ever for stuck threads.
