# A link that was lost soon after a cut-off

**How it showed.** A node was cut off for 15 seconds. When its link to the leader was lost 9 to 14 seconds after its return, its statements waited 11 to 17 seconds, where 5 are promised (P31).

Found by: an independent tester of the promises, in a recorded run with one fault after another.

**Cause.** The rest between two searches for a detour doubles up to 16 seconds while a peer stays away. It ran to its end although the peer was back, and the next one was as long. No alarm is heard during a rest.

**Fix.** A rest after a search that found no way ends within a second once the peer answers directly, and the rests begin again at one second.
They still grow while searches keep finding the direct link working, so that a crowded link is not searched more often than before. By reading, such a link may still get its detour late if it is then lost.

**Test.** `a_link_that_is_lost_soon_after_a_cut_off_costs_a_short_delay` in [links.rs](../../crates/simulation/src/links.rs). It failed before.

**Cost.** For each peer that is away, a node looks through its connections once a second. Not measured. No format changed.
