# An overload waits on its own node, and writers go first

## The problem

An independent test asked 16 nodes for three times the joins that they could serve. Commits fell from 200 to 25 a second. Of 2,000 connections that each sent one lookup, 833 were refused.

Both have their cause in the leader's queue for short statements, as the code shows.

- It holds 1,000 claims and refuses the rest. It must be bounded, since each claim costs the leader a channel and a task, and every call for a snapshot walks over all of them.
- A statement of a transaction passes the queue only if it is a light point plan and its node has credit left ([1580](1580-why-commits-waited-beside-joins.md)). Any other waits behind all queries, once for each statement.

## Options

| for the refusals | verdict |
|---|---|
| A longer queue | A leader of 128 MiB would hold tens of megabytes for it, and each snapshot would cost more the longer it is |
| Ask again after a refusal | The order is lost, and the leader's work grows with the overload |
| **Wait on the node** | Chosen (`catalog/src/backlog.rs`). At most 16 claims of one user and node are before the leader, and fewer on a large cluster. The rest cost only what their sessions hold anyway |

So statements start in order on each node, and nodes take turns. Heavy statements still all go to the leader, which must see small ones to let them pass large ones.

| for the commits | verdict |
|---|---|
| Credit for every short statement of a writer | Seven for each of 400 nodes, where 8 tickets guard the memory of all |
| Writers count as a tenant of their own | One user would get two shares, and could shut out a third party for ten seconds |
| **A tenant's turn goes to its first writer** | Chosen. It ends once writers have half of the tickets, so they cannot starve the queries either |

Writers have their own line on the node too. The claim says so with `Room::Writer`, from cluster version 7 on.

## What it gains

`crowds::two_thousand_connections_that_each_send_a_query_at_once_all_get_an_answer` passes. [2921](2921-a-hot-shard-is-read-on-its-replicas.md) has the runs under overload.
