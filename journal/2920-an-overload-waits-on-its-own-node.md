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

A statement that waited for over 20 ms also dropped its plan, and made it again when its ticket came. Planning is 7% of a lookup's CPU, so an overload lowered the capacity by that much.
Small plans are now kept for two seconds, within a 32nd of the pool (`coordinator/src/waiting_plans.rs`). That gain was not measured by itself.

## What it gains

`crowds::two_thousand_connections_that_each_send_a_query_at_once_all_get_an_answer` passes. [2921](2921-a-hot-shard-is-read-on-its-replicas.md) has the runs under overload.

## Tried, and left out

A commit also waits on each busy node, behind the slices of long fragments. We had the `short` threads always take newly woken tasks first (tokio's `global_queue_interval(1)`).
On three nodes of one thread, beside 40 clients of one hot shard, commits went from 255, 393 and 356 a second to 361, 360 and 369, and the queries lost 7 to 23%. That is no clear gain.

## What else we looked at

- **A short join's CPU** is as flat as in [1581](1581-a-flat-profile.md). On 16 nodes, parsing is 3% of a lookup, binding 4% and planning 7%, so remembered plans cannot save much. The calls that other nodes serve are 31%. Nothing was changed.
- **A one-row INSERT** needs two round trips for its snapshot and two for its commit. A fifth fetched the node's own previous commit, once the snapshot had named it. That fetch now begins at the commit, beside the next call for a snapshot.
  A unique key costs one or two more, and a write after a pause needs two for its intent. These are counts from the code: the machine could not delay its packets.
- **Files did not grow** in 14 minutes of the live workload, with 100 commits a second asked of 8 nodes. From the third minute on there were 4,700 to 6,500, and each table had one to nine segments in a shard.
  The growth at 16 nodes and 11 GB was not reproduced, so its cause is still unknown.
