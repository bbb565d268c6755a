# A drain of five minutes

**Found by** a soak test. After a drain, a link that lost large packets and a full disk, all under load, old versions were not collected for about 300 seconds, and the drain waited.

**Cause.** The test's own clients. Some keep a transaction open for up to 240 seconds, and a drain ends only a lease after the last snapshot that could read the node. On the build 2c573293, with the same faults at second 9:

| clients | the last transaction from before the moves ended at | the step was over at |
|---|---|---|
| all | 154 s | 186 s |
| all | 245 s | 276 s |
| without the long transactions | | 63 s |

**Wrong guesses.** A pin of upkeep that outlives its owner. Lapsed intents that starve the leader's `Collect`. A derived table, whose lag of 150 seconds fitted the first run almost to the second: in the second run none lagged.

**A bug beside it.** That last guess was true of the code. A derived table that nobody reads was refreshed only after 150 to 180 seconds, also during a drain, which waited for its versions.
While a node drains, a table that has lagged for 10 seconds is now refreshed urgently.

**Test.** `a_drain_does_not_wait_for_a_table_that_nobody_reads` in `derived`.

**Cost.** More refreshes during a drain. The adviser drops a table whose upkeep then exceeds its savings.

**Left.** An independent test of this fix found that a drain still waits for a hand-made table whose refresh always fails. No fix was tried: to drop the table would lose an admin's definition, which is in no backup.
`a_drain_does_not_wait_for_a_table_that_cannot_be_refreshed` is expected to fail.
