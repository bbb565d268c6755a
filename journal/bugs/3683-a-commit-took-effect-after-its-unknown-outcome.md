# A commit took effect after its 40003

**Found by** an independent test of the core.

**Symptom.** A node was cut off for 20 seconds, and its clients got 40003. They checked through another node, found nothing, and repeated their work. When the link came back, an `INSERT` was there twice (6 rounds of 6), and late `TRUNCATE`s emptied tables that had been reloaded and confirmed (5 of 6).

**Cause.** The proposal was queued on a connection that was still being made. Giving up only dropped the channel, so the message left once the connection was there, ahead of the intent's `Abort`. The intent's lease of 30 seconds outlasts the error at 20. The project's own checker excused this: an unknown commit could appear at any later time.

**Fix.** Each call of a proposal names the last moment at which the leader may take it, on the leader's steady clock (`catalog-copy/src/expiry.rs`). That is two seconds before the sender would give up. A leader that gets an expired proposal, or one for another clock, answers with a reading of its own, and a sender that still waits calls again.

| Option | Why not |
|---|---|
| Drop queued messages when their channel is dropped | Bytes in the kernel's buffer, or with a relay, still arrive. |
| Hold the 40003 back until the lease has ended | It would take over 30 seconds, which is the promised limit for an error. |
| An expiry by the wall clock | A wrong clock would stop all writes of its node. |

Two gaps remain, and docs/transactions.md says how long to wait in them. A commit that is dropped before its deadline, as when its session is ended or its node is starved of CPU, can still arrive until then. And a proposal that a leader has taken stays in its log, so it can commit while the voters are slow or without a majority. Once a snapshot shows any later commit, it is decided.

**Test.** `a_commit_that_reaches_the_leader_after_its_deadline_takes_no_effect` in the catalog's tests of faults, and the test beside the code.

**Cost.** About 15 bytes for each proposal, and one more round trip for a node's first proposal to each leader, and again after some hours. It needs cluster version 10.
