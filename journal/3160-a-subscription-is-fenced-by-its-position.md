# A subscription is fenced by its position

## The problem

A team's orders are in PostgreSQL, and the only way in was a sink of changes that sends upserts (journal 2922). Such a sink delivers at least once, splits the source's transactions, and is another service to run.
A subscription must apply each change once and show only whole transactions, while any node dies or is paused, and while the source restarts.

## The design

The catalog keeps a definition and a position for each. A commit of rows carries `Advance { generation, from, to }`, which fails unless both are still what the applier read.
The source hears of a position only after that commit. After any error the applier drops everything, reads the position again, and reconnects. So there is one way to recover, and it also settles a commit whose outcome is unknown.

### Who applies

| option | verdict |
|---|---|
| The catalog's leader | Chosen. The election already finds and replaces a node that is dead, paused or cut off. The applier costs about a third of the 30 to 45 µs that a change takes in the cluster, so 20,000 a second are a quarter of a core there |
| A lease for each subscription, spread over the nodes | A second failure detector. It would matter from about 100,000 changes a second in all, or with dozens of subscriptions |

A paused leader still holds the slot, until the source's `wal_sender_timeout`. Its successor ends that WAL sender, which it knows by an `application_name` that has the subscription's id.

### The first copy

| option | verdict |
|---|---|
| Copy from the snapshot of the subscription's own slot | An interrupted copy must drop that slot and make it again. A replaced applier that wakes up would do so under its successor, whose position then lies before the slot for good |
| Make the slot once, in CREATE, and copy from the snapshot of a temporary one | Chosen. Nobody but DROP ever touches the real slot. The position jumps to the snapshot's in the commit of the copy |
| A commit for each table, as PostgreSQL has | A join would see tables of different moments |

REFRESH is the same mechanism. The old tables first catch up to the refresh. Then one transaction copies the new ones at a snapshot, and streams the old ones up to that.

A table that the source rewrites between the snapshot and its COPY looks empty, and no change is sent for its rows. So after each COPY, which holds the lock, its file's number is compared with the snapshot's.

### An idle subscription

The source cannot recycle its log unless we confirm the positions of its keepalives. Confirming them without a commit would put the slot ahead of the catalog, and then a restored cluster could not be told from an idle one.
So they are committed first, every ten seconds. A source that shuts down waits for that, and asks for an answer, which commits at once.

PostgreSQL silently starts at the slot's position if a client asks for an earlier one. So the slot is checked on a second connection after the stream has taken it.

### Stopping at the right transaction

A round has thousands of transactions. If it fails, the next has half as many, until one fails alone. Everything before it is then applied, and the error can name it for `SKIP`.
That matters for a dropped column: the transactions before the drop need the column here, and the user is about to drop it. It costs a reconnect for each halving.

A change of a table shows only in the next `Relation` message. PostgreSQL's subscriber goes on after a dropped or retyped column, and would round `numeric(8,3)` into `numeric(6,1)` without a word.
We keep each table's columns, and stop until ours has followed. One transaction can need a column and also its absence, so REFRESH accepts all changes before it.

### Backups

A backup leaves subscriptions out, and says so. Its slot has moved on by the time of a restore, so a restored subscription could only be refused. Or, in a restore for a test, it would take the original's changes.

## The protocol

`tokio-postgres` has no replication mode, and the crates that add one are forks of it. So the client is about 500 lines over `postgres-protocol`, which has the messages that we send, SCRAM and MD5. No library is new.
Version 1 of pgoutput is enough: the source spills a large transaction itself, and we never have to undo one.
