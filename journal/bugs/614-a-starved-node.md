# A node that is starved of CPU held up the others

**How it showed.** A node that ran for 2 ms in every 0.7 s was neither down nor unwell. Statements waited up to 16 s for it, again and again, and up to 25 s if it led the catalog.

**Cause.** It answers a ping now and then. Its probes are timed in its own ticks, so that a paused process blames nobody, and those slow down with it.

**Fix.** An idle thread sleeps twice a second, and notes by the clock how late it wakes. That is the same for every role, so a busy leader does not stand out. The leader's check of a suspect also fetches its vitals, a leader hands its own straight to its judge, and a deadline's tick counts as long as it took, up to 2 s.
Overload blames nobody: several wakes must be late, the process must have had under a tenth of a core, its usual delay must be four times the median peer's worst, and a peer that misses the survey counts as starved.

**Test.** The simulation: the tests of starved nodes in `unfit.rs`. Five idle nodes on 32 cores, at loads of up to 249, showed a usual delay of at most 18 ms, where 50 are needed.

A test of stragglers stopped a node for 1.2 s again and again, with no time between, and expected it to stay `up`. Such a node is starved. So `routing.rs` now has two tests: with a second between the stops the node must be up and quarantined, and with the old timing it must be quarantined or starved, and never down.

**Cost.** Two wakes a second, and new fields in a node's vitals on the wire.

**What failed.** At first four of five wakes had to be late. With 20 ms in every 2.5 s that alone took 10 s, each sleep between the judge, the bulletin and the handover took another stop, and statements waited 21 s. Now two very late wakes suffice, the node reports at once, and each of those steps wakes the next.
Real nodes then still waited 19 s: after each stop the leader had heard no majority for two seconds, and so kept its bulletin to itself. It may now accuse itself regardless, and a new leader checks the last one. They then waited up to 10 s.

`check/` showed two more faults with a hundredth of a core. The node turned its own clients away for ten seconds after it had recovered, which now ends after three prompt wakes.
And one of their errors came after 34.5 s, so a badly starved node makes no new attempt at a statement that is 12 s old.

**Still open.** With half a millisecond in every 2.5 s on average, two of six seeds leave one of the node's own clients waiting for over 30 s.
`the_clients_of_a_node_that_hardly_ever_runs_are_answered_in_time` shows that, and is expected to fail.
