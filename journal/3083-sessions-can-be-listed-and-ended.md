# Sessions can be listed and ended, and a drain does end

**Problem.** An idle `BEGIN` held up a drain, and only a restart of its node could end it. And in three long runs under faults, a drain behind an old snapshot was not seen to end.

## The drain

Those runs gave a drain 270 seconds. One of their clients keeps a snapshot for up to 240, and opens the next at once. A drain needs its moves, then the rest of the last snapshot that began before they ended, and then up to 40 seconds for that snapshot's lease.
That can be more than 270 without any bug. I did not repeat those runs. The simulator now plays the same scene, with a restart of the leader and a second long snapshot in the middle
(`a_drain_ends_soon_after_its_last_snapshot_although_some_snapshot_is_always_open`). The drain ends within two leases of the snapshot, whether that is committed or dies with its node.

## Ending a session

`pg_terminate_backend` is a function with an effect on another node, and admins call it on the rows of a query.

| Option | Verdict |
|---|---|
| A statement of our own, like `CANCEL QUERY` | No runbook or tool would work. |
| A volatile function in `expression` | It would run on any node, in an attempt that may be repeated, and in a crate that knows no network and no user. |
| **The query computes the ids, and the session sends the signals afterwards** | Chosen. Each signal is sent once, after the sort and the limit, as in PostgreSQL. The price is that the call must be a whole column of the outermost `SELECT`. |

A process id is a random number and names no node, so a signal is sent to all nodes. Each checks the rights for its own sessions. If an id is not found while a node is silent, that is an error and not `false`.

A terminated session may be stuck in a write to a client that does not read. So the listener's task drops it after two seconds, and a connection gives up its session before it sends its last error.

**Left out.** Sessions over Flight SQL have no process id, and are neither listed nor timed out. Membership in a session's role gives no right to signal it, and there is no `pg_signal_backend`.
