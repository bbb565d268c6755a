# Two processes as one node

**Problem.** An outside test copied a voter's directory and started it at another address. The cluster took it for the same node, and so did
the original. With one twin and two other voters on each side of a partition, both sides acknowledged writes, in 4 of 4 runs. Healed, the cluster
returned 8 of 11 acknowledged rows, with no error. The vote fence of entry 022 assumes that a process which starts has no living predecessor.

## Options

Only the last was built. The others were reasoned about.

| Option | Why not |
|---|---|
| Tie a node to its address | Nodes could not move, and addresses are cloned too. |
| A lease that the old process must renew | It puts a clock into the safety argument, and a paused process wakes up believing in its lease. |
| Record each start in the Raft log only | After a restart of all nodes there is no log to write until voters vote, which is the deadlock of entry 022. |
| An incarnation on every Raft message | 15 bytes more on each heartbeat and on each snapshot's round to the voters, and it fences nothing but Raft. |
| **Witnesses record it, and connections carry it** | Chosen. A starting voter already asks others who meet every majority. They now write its incarnation down first. |

## The rule as built

- Each end of a connection names its incarnation once, in about 18 bytes. The transport drops all that an earlier one sends, for every service, and
  tells it so. That process leaves the network and ends. No message grows, and an idle cluster sends nothing more.
- A witness's word is not enough, since the *leader* counts acknowledgments. The present leader is a witness or is deposed, by the rule of entry 132.
  A later one needs a witness's vote, and gets it only if it knew all that the witness knows when the election began. This is a crash vector
  (Michael et al., DISC 2017), on votes alone. By the same argument it closes the forgotten vote that entry 132 left open.
- A node that does not vote records its start in the log, before it serves. All nodes fence from the feed too.
- Numbers start from the wall clock, or from the highest that is known if that is higher. The clock only makes it unlikely that a process meets a later number of
  one that died while starting. It would then end, and its next start would succeed.

## Who wins

Safety needs only that the later incarnation wins. But a supervisor restarts the loser, which is then the later one. So a process first greets
others, who call the address at which they knew its node. If a process answers there, the newcomer ends before it has an incarnation. One that has an incarnation yields
only to a later one, so the two never both give up. With this check taken out, clients of the simulation waited or failed as soon as a clone started.

A greeting used to redirect a node's traffic for good. A clone that greeted behind a partition and then gave up would have left the original unreachable, so a greeting's
address now lapses after four seconds.

## How we know

The outside test keeps every row, for a follower and for the leader. The simulation has clones of leaders, followers and nodes without a vote, in clusters of 2 to 6, under a
supervisor that restarts after two seconds. We took parts of the rule out:

| Taken out | Result |
|---|---|
| Fencing in the transport | 15 of 16 seeds of the takeover fail, 5 of them with a lost or partial write. The others end with two processes or the wrong one. |
| That, and the check for a running process | 9 of 16 random seeds with a clone fail, 4 of them with a partial write. |
| Incarnations in votes | 8 of 8 seeds of a scenario made for it lose an acknowledged view. No other test that we tried notices, and neither did our first such scenario: its candidate was a deposed leader, which asks for testimony first. |
| Learning the record from one's own witnesses | No seed fails. The log or the vote fence gets there first. We keep it for a start that no log entry has followed yet, which is only reasoned. |

## What failed

- A voter now asks twice: once to learn the last incarnation, and once to have its own recorded. At first both rounds waited a second for a silent voter. That
  would have moved the start out of the window which the test of entry 132 aims at, and the test would have gone on passing. The first round now ends with the last witness that it needs,
  and that test still fails without its rule.
- A leader that hands over has its heir stand at once, without the pre-vote in which a candidate learns what the others know. Voters that joined side by side know different
  things, so the heir could be refused, and the test of rolling restarts waited for an election. The handover now carries the leader's record.
- The incarnation was first a field of the member's record, which a test of the feed's bytes refused. It is now a record of its own.
- Review found that a candidate sent what it knew *at each request*, when it could already have counted the fenced process's vote.
- When a node moved and its old machine was switched off, all statements stalled for 15 s (3 of 3 runs). It looked as if the leader did not know the new address, but all nodes did.
  Each had dialed the old one just before the greeting. That connection was silent, but the probes that ask whether a silent peer lives went to the *new* address, were answered, and
  excused it until the dial timed out. Now a connection that is unanswered ends within a tick if its peer has another address than it dialed, and its late timeout blames nobody. Ending
  all connections at a change of address (only reasoned) would let a clone's greeting break the original's. The longest wait in that run fell from 16 s to 2 s.

## The price, and what is not covered

Each start is now a version of the catalog, with an entry of about 25 bytes for every node. We have not measured a restart of 1,000 nodes with that. A witness needs one fsync.

A clone is an old disk, so two at once are as uncovered as two old disks. A cluster of one has nobody to record anything. Voters that joined before a start was recorded
and got their vote after it hear of it only from the log or from the other voters.
