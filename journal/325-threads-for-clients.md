# Clients' work gets threads of its own

**Problem.** Parsing, binding, folding, planning, encoding of answers and decoding of uploads ran on the `control` threads, beside the stages' trees and the
signal handler ([entry 146](146-threads-that-give-way.md)). A reader sent two statements whose constants took minutes to fold. That node passed on no tree
message any more, so every query of the cluster hung, and it ignored SIGTERM. It stayed `up`, because heartbeats have a thread of their own. An Arrow message
of 8 MB did the same. Making those two cases fast would have left the next one.

## Options

| | | |
|---|---|---|
| `block_in_place` around each long call | It needs a list of the long calls, which is what had failed. Every short statement would pay for handing its thread over. | only reasoned |
| One new group for all that clients cause | The cluster goes on. But a cancel request, a client's leaving and `/ready` then wait behind the very work that they are to stop. | only reasoned |
| A thread for each session, or for each poll | The kernel would share the cores, so no session could hold up another. But 500 statements could plan at once in 128 MiB, and with any limit on threads a crowd is back where we were. | only reasoned |
| **Two new groups, `listener` and `session`** | The listener does only steps of bounded length, and holds the means to cancel. All else runs on `session`, and so does every task that a session spawns. | chosen |

Making a stage's pipelines compiles expressions, so that moved from `control` to the workers as well. What is left of a query on `control` is its tree's messages,
decoding small plans, and passing on the frames of broadcasts.

## How a request to stop arrives
- A `Canceller` was a notification, which was lost unless somebody waited just then. Now it is a tree of tokens that stay canceled: node, connection, request, statement.
- A statement's checks read the clock, since no timer fires while all threads of a runtime are busy.
- The listener waits for the end of each socket without reading it (`EPOLLRDHUP`). For Flight it runs HTTP/2, so it sees a reset. Then it cancels, and drops the session's task,
  so that nothing starts that the client had sent ahead. A client that closes only its sending half counts as gone.
- The end of a socket comes behind its data. The hostile fuzzer left 64 connections with megabytes of messages that have no reply, and the node worked on them for over 15 s. A closed socket
  resets when it is sent anything, so a session that is behind its client now sends a `ParameterStatus` every 250 ms.
- PostgreSQL ignores a cancel request for an idle session. But behind busy threads a session looks idle while its statement lies unread in the socket: of 16 canceled statements on
  two threads, 14 would have run on. So the listener peeks at the socket. Review found the opposite race in our first version, in which a late request hit the next statement.

## What it costs
Four nodes of one thread, the old build and the new one asked in turn, on a machine with a load of 90 on 32 cores. The tenth percentile is shown, since the median was mostly the load.

| | before | after |
|---|---|---|
| an idle node's `RssAnon`, median of four | 2.3 MiB | 2.6 MiB |
| `SHOW timezone`, which is only the way in and out | 70 µs | 80 µs |
| `SELECT 1` | 1,291 µs | 1,287 µs |
| a join of 1,000 rows | 7,261 µs | 7,265 µs |

That was before pipelines moved to the workers. With that, and with the other changes of the same day, the last two rows were 1,712 against 1,795 µs and 7,566 against 7,916 µs.

## What remains
Statements that take all of a node's session threads make its other clients wait until they end or are canceled. The node is then shown as unwell. An admin can cancel them through any other node.
We did not let such threads leave their pool, as workers do: a statement holds a short slot while it is bound, so more threads would only let one user take more slots.
