# One rule for failures

**Problem.** Each bug in the handling of failures had added a field, a watcher or a floor. `Failover` had 17 fields and six sets of nodes, six watchers raced each attempt, and four floors (8, 4, 7 and 6 seconds) patched one deadline.
It was still wrong: a node was taken back at most twice, only an attempt of 20 seconds counted as progress, and a node was called only once a shard seemed to have no replica.
So on 12 nodes with a kill every 10 seconds, long statements failed with "no reachable replica" while one node was down. Until then they ran on ever fewer nodes.

**The rule.** What is known of the nodes only ranks the replicas of a shard. A statement fails only when it has made no progress for 20 seconds, and has no untried replica.

| Part | What it does | What it replaces |
|---|---|---|
| `failover/roster.rs` | gives each node one rank, and computes the nodes to avoid anew for each attempt | the six sets, and `heed`, `make_do` and `avoid_if_spare`, which edited one list in place |
| `Failover::tick` | says from the latest news whether to drop the running attempt | four watchers that read the clock and the monitor themselves |
| a probe of the absent nodes, every two seconds beside the attempt | takes back those that have returned | probes in the path of a failure, and the limit of two returns |
| `Deadline::milestone` | forgives all earlier faults once work has been kept | nothing |
| `LAST_TRY`, 6 seconds | the time for any step that has not been tried | three floors. The fourth is the limit less the 16 seconds of a hang |
| `shards/src/replicate/tally.rs` | counts a segment's copies, and chooses its error | the same policy within a loop of sends and timers |

The code is no shorter. What has changed is that the decisions are pure, and their tests are transcripts.

**What progress is.** The coordinator cannot see other nodes' rows move ([1040](1040-a-verdict-is-advice.md) says what that would cost). But each kind of fault is noticed within a known time: 4 seconds for a lost connection,
16 for a hang, and 10 for the rest. An attempt that ran 5 seconds longer than that was at work until the fault began, and only the time to notice is lost.

| Option (all reasoned) | Why not |
|---|---|
| No floor at all | A statement that has waited 17 seconds for an election, and then meets one silent node, would fail beside two sound replicas. |
| Count any attempt of over 4 seconds as progress | Finding one node silent takes about 4. Three silent replicas in a row would each start the count again, and the error would be late. |
| Take a node back whenever it answers a probe | A node that answers probes and fails its work would be tried for ever. After its second failure it must have been seen away, or have restarted. |
| Use every returned node at once | Two nodes that come and go could take turns at failing a statement that needs neither. After two lost attempts a node is used only where it is needed, until the next milestone. |
| No limit on returns | A statement that itself crashes its nodes looks just like a rolling restart. It now gets 32 returns of each node between two milestones. |

**Moves.** A statement went around at most five unwell nodes. Now it goes around any number whose verdicts all still stand, or that come after 20 calm seconds. A node that turns unwell twice stays avoided, which is what makes the statement end.
The limit of two costly moves remains for verdicts that come close together and lapse, as an overload's do.

**The cost.** A write that is 18 to 30 seconds old, and has met a failure, now waits 6 seconds for a lost catalog, where it waited 8. Stand-ins after a lost majority get 6, where they got 7.

**Measured.** On 12 nodes that shared four cores of a very busy machine, one was killed and restarted every 4 seconds, 14 times. These are single runs, with no kept work, so each statement ended only after the last kill.
A query, a `CREATE TABLE AS` and a `COPY` all gave the right rows: after 86, 70 and 129 seconds, where they took 21, 15 and 44 in a calm cluster. 5e4a89fa also survived that query, in 71 seconds against 17.
So this change buys survival, and no speed: that must come from kept work. Every earlier simulation passed unchanged.

**Wrong guess.** At first a failure of a node that the attempt had avoided got no last try, as before. But a node that has failed twice is now avoided while it is up, and a write still sends it copies. The test of 10,000 deaths found that.

**What the rule does not cure.** Three known stalls are conflicts between promises, and no rule for giving up removes them:

- A node's own clients must hear of its hung disk within 20 seconds, so their statements cannot also outlast a stall of 19.
- A commit that has copied files for 14 seconds, and then waits 20, gets its error over 30 seconds after it was sent.
- A write on two disks can only wait for a third copy, give it up, or fail ([832](bugs/832-the-wait-for-a-third-copy.md)).
