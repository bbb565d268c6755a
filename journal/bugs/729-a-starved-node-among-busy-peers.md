# A starved node did not stand out among busy peers

**How it showed.** A leader that ran for 1 ms in every 300 once held up the others for 15 seconds ([727](727-a-starved-leader-on-a-busy-machine.md)).

**Cause.** A wake is late by only the rest of one stop, here 150 ms on average. That had to be four times the worst wake of the median peer, so two peers with one wake of 40 ms each could prevent the verdict.
In the simulation, with peers that are stopped for 150 ms now and then, there was none within 10 seconds in any seed. That this was the cause of the one real run is inferred:
in four runs on real nodes whose peers woke promptly, the waits were 4 to 5.5 seconds.

**Fix.** After a late wake the probe takes naps of 10 ms for as long as they end late too, and adds up what they lose. That is nearly all the time on a starved node, and hardly any after a single stop.
A node is also starved if they lost three of ten seconds in delays of 50 ms or more, with little CPU. It stands out if that is four times the median peer's loss, in which delays from 12 ms count.
At six seconds it turns its own clients away. The other rules are as they were.

**Test.** The simulation: `unfit::a_node_that_is_starved_among_peers_that_are_sometimes_late_is_left_out`, and `when_all_nodes_are_stopped_often_none_is_blamed` for the opposite.

**Cost.** Up to 45 more wakes a second while wakes are late, and a new field in the vitals on the wire. A node whose stops are short but leave it no time now fails its own clients' statements of over two seconds.

**Not chosen.** Comparing with the peers' usual wake, and not their worst, would by estimate blame sound nodes on a machine that stands still for a part of the time.

**Still open.** While the host took half of all CPU time, a leader with 2 ms in every 0.7 s kept its office for some 20 seconds, and statements waited 30. It gave no verdict on itself; its successor did.
The peers may have been late too, or it may have been too slow to survey them. That build also had the checks of [732](732-rings-and-stars-again.md).
The simulation's `sluggish::a_leader_that_is_starved_among_overloaded_peers_is_replaced` makes that fault, and is expected to fail.
With peers that stand still for three quarters of the time, what was sent in the first 10 seconds had ended after 18, partly for the peers' own slowness. With half of the time it was at most 13, in 24 seeds.
