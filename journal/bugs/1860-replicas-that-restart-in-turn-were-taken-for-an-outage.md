# Replicas that restart in turn were taken for an outage

**Seen** in CI's `promises` stage: under `old_disks_under_open_write`, a wide join failed after 34.9 s with "shard 0 has no reachable replica".
That fault restarts the three holders of a shard one at a time, and waits for each to be whole again. The same faults and seed on a loaded machine showed it in one run of three:

| second | event | the statement avoids |
|---|---|---|
| 0 | it begins while n1 is starting | n1 |
| 14 | n2 is killed | n1, n2 |
| 33 | n6 is killed; n1 and n2 have long been back | all three, and it gives up |

**Cause.** A statement never forgot a node. Only an attempt of 20 s or more counted as progress, so two shorter ones used up the deadline, and the third failure looked like an outage.
Any query of a quarter of a minute could fail so under a rolling restart. The error was both late and false.

**Options.**
- Count shorter attempts as progress. Three silent replicas take 12 s to notice, and a hung disk nearly 20, so real outages would be reported late.
- Ask the leader who is up. In the run above the third node was the leader.
- Take back any replica that answers a call. A node with a hung disk, or behind a link that loses large packets, answers too, and would cost a whole attempt each time.
- **Chosen:** when a failure would leave a shard with no replica, call the others (1 s at most). One that answers is taken back if it never failed this statement, or has a new incarnation.
  Each node returns at most twice, so a statement that crashes nodes still ends. Nobody is called during an outage or after a hang.

A node that was paused or cut off, failed an attempt and came back without a restart is still not taken back until the outage's own retries reach it.

**Tests.** `a_long_query_outlives_the_restart_of_each_replica_in_turn` in the simulation fails without the change, and two unit tests hold its bounds.

**The check had a flaw too.** In three of six loaded runs it called it a late error when it had itself killed the node of a wide join that was still at work (such a join spilled 930 MB and took 62 s in one attempt).
The record now has each kill, and a wide join whose connection ends with its own node's kill is not counted, unless it was silent through 30 s of a real outage. An independent review found that exception. Every error that a node sends, and every join that is given up after 120 s, counts as before.

**Wrong guess.** The 30 s looked like `WAIT_TO_RUN_ALONE`. The logs showed no such wait.
