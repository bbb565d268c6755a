# One deadline for a statement

**Problem.** A statement had many clocks, and each was right only by itself. Every call to the catalog waited 20 s. Retries went on for 16 s after
the first failure, less the time in the queue, at least 4 s, plus 4 s of grace, unless an attempt had run for 16 s. A third loop polled for queued statements.
Two bugs came of that:

- In the independent check ([150](150-independent-check.md)) a `COMMIT` got its 40003 after 36.9 s, where 30 are promised. It had made several calls, and their waits added up.
- A statement failed on one node, stood in the queue for 16 s, met another failed node, and gave up although replicas remained.

The durations behind these lay in a dozen files, and only comments said which had to fit into which.

## The table
`crates/timeouts` holds every duration that another must fit, and a `const` block asserts the relations. It is a crate of its own because a change
to `model` rebuilds everything. Writing the relations down changed no value. Durations that only pace one loop stay beside it.

## What the deadline measures
Only the last was built.

| option | why not |
|---|---|
| time since the statement began | It kills long queries. That is `statement_timeout`, and the user's choice. |
| time since the last row was processed | Every node would have to report progress, which costs bytes in every stage. A node that is stuck is [`health`](310-one-judge-of-health.md)'s to find, once for all statements. |
| time since the last *mark* of progress | Any long step that somebody forgets to mark, such as planning or copying a large segment, fails the next call at once. The mistake is a false error. |
| **the sum of the time that was lost** | Chosen. Work is free unless it is counted. A wait that somebody forgets to count makes an error late, which is the lesser mistake. |

Three things count: waits for the catalog, attempts that failed, and the queue during an outage. The limit is 20 s. Progress restores it: a statement's rows
are written, a part of a large commit or of a large update is accepted, or an attempt ran 12 s before a node failed it that had not done so before.
A failure of a new node also leaves at least 8 s while every shard has an untried replica. Each node can do either only once, so every statement ends.

Waits are counted in ticks of half a second. So a prompt answer costs nothing, and a coordinator that was paused has lost one tick and not its statements.

The deadline is a task-local value. Passing it as an argument would be plainer, but goes through every function between a session and the catalog's client,
most of which also run as upkeep with no statement. Two places hand it on by hand: COPY's task, and a stage's orders, at one byte each.

The decisions are in `coordinator/src/failover.rs`, which has no clock and no I/O, and whose tests are transcripts.

## Measured
In the simulation, where time is exact.

| | before | after |
|---|---|---|
| a `COMMIT` of several calls, cut off for 14 s, let through for a moment, and cut off again | 40003 after 34.2 s | within 30 s at each of 12 moments |
| a query that fails, queues for about a minute, and meets a second paused node | 58000, with replicas left | answered, in its fourth attempt |

## Wrong guesses
- **That a commit waits only for the catalog.** With those waits sharing one limit, the new test still saw 30.6 s. To compare deletion vectors the coordinator fetches
  files, and probably spent the other 10.5 s on three silent holders. A round of a commit that achieves nothing now counts too, and the test passes.
- **That sleeping inside a counted wait counts the sleep.** A sleep of exactly one tick ended just before the tick did, so a queued statement with under a second left
  never lost it. An existing test found it: an error took 109 s.
- **That the queue's check may use the latest shard map,** as the old loop did. A shard with no rows is made anew on other nodes, while the statement's snapshot still
  names the dead ones. This one was only reasoned, while looking for the last.

## What is left
A queued statement still asks the leader whether there is an outage, every 8 s instead of every 4. The leader could push that down the claim's channel, but it would
have to know each statement's snapshot. A running attempt is presumed to make progress until it fails or `health` names a node.
