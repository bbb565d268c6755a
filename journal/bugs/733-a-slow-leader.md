# A leader that is slow is not replaced

**How it showed.** Found in the simulation, on five nodes. With the leader's packets leaving 0.9 seconds late, writes on other nodes took 7 to 18 seconds, for as long as that lasted.
With a leader whose disk took 1.5 seconds for any work, they took up to 14, for the first 16 seconds. None failed. On another voter the same faults cost at most 4 seconds. On either, a clock at a fifth of its speed cost nothing, and a link that was lost for 2.5 seconds of every 3 cost at most 3.

**Cause.** From reading: no probe measures a delay on the link, and that disk's stalls are mostly below the two seconds that count. A statement needs the leader several times in a row.

**Fix.** None was tried. The voters could time the leader's answers against each other's. But a leader under load is slow too, and replacing it would only add elections.

**Test.** `sluggish::a_leader_that_is_slow_is_replaced`, which is expected to fail.

**Cost.** None.

**Partly mended later,** by [1462](../1462-a-slow-leader.md).
