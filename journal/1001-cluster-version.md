# The cluster version

**Problem.** With [formats that only grow](1000-formats-only-grow.md), a new build reads what an old one wrote, but not the reverse. A voter that cannot decode one entry of the log
stops for good. So nothing new may be stored until every member's build has it, and somebody must know when that is. The options below were reasoned about, and only the chosen ones built.

## Who raises it

| option | |
|---|---|
| an operator's command | It keeps a way back open. But a directory is marked at its first start, so there is none to keep, and people would forget the command. |
| the leader asks all nodes, and proposes the rise | A node can join or restart between its answer and the entry. |
| **the state machine, from what each node tells as it joins or starts** | Chosen. The check of a build and its admission are one entry, so there is no race. It needs no new message or task. |

`Join`, `Return` and `Member` are frozen, so the build travels in two new commands, and rests in a record of its own. Those two commands cannot wait for the version that they raise.
That is safe because b0da9c4 can neither talk to this build nor open a directory that it has started on.

The order of `Key` had a meaning: all keys from `User` on were taken for users, and were walked for each snapshot and each pull. New variants must come last, so 400 records of builds
would have been among them. Users are now a range of keys.

## Who holds it back
A member that is down does, since it may return as it was. If one that is lost, replaced or drained did too, a dead machine would block every new feature for ever. It is refused if it returns with an
old build, and loses nothing by that. A draining member still serves, so it counts. The exception is one that has never told its build: it cannot be running beside this one,
and the end of its drain may need a command of the new version.

A node that was cut off and taken for lost may still be running when the version rises. It stops when the feed tells it so.

## Where a command is refused

| option | |
|---|---|
| in the state machine | The first idea, since that is one place. But the entry is in the log by then, and the old voter has failed to decode it. |
| on the leader, before the log | The leader may be the old build. And a refused commit that was sent twice could be accepted a moment later, after its client was told that it failed. |
| **on the node that proposes it** | Chosen. Nothing is sent, so there is no duplicate. The version only rises, so a stale copy of it is safe. |

To try it, `CreateSchema` was given version 2 for one run. With one of b0da9c4's five nodes still down, a transaction of an INSERT and a CREATE SCHEMA failed with 55000, and left no row.
Once that node had started, the same connection created the schema.

## What is not built
Builds with different wire versions still refuse each other. Segments are labelled with the writer's version, whatever the cluster's. Nothing checks that a new variant was given the
new version, and not added to the list of the old one: the compiler only makes its author choose.
