# A hot shard is read on its replicas, by their load

## The problem

With one tenant that has 15% of the rows, an independent test found one node full and no other half as busy. Our live workload did not show that, since no shard of Larkspur is hot.
`shardline bench --workload tenants` now has such a tenant, and tables that are distributed by tenant, by text and by plain ids.

A script with the same shapes showed the cause, on 8 nodes of one thread with 8 million tickets. At 800 joins a second the tenant's node used 1.67 cores, and the others 0.48 to 0.97. The slowest 1% waited 1.3 s, from 0.06 s at half the rate.
Only a *light* fetch could choose among replicas. The queries that read much of a tenant have a fetch that is not light, or an ordinary plan, and both always went to the shard's first replica.

A first version of the script had only queries that read a few weeks of a tenant. It showed nothing: the tenant's node did twice the work of the least busy, and none was full. It takes queries whose cost grows with the tenant.

## How a coordinator knows

| option | verdict |
|---|---|
| It does not: draw any replica for each query | Three nodes would cache each shard, also in a quiet cluster. And a replica that has a second hot shard would get as much as the others |
| The delays of its own calls | Only fetches have a delay that belongs to one node, and it says little about the next call |
| The leader collects loads, and gives them with each snapshot | The hot node may have no clients, and so no reason to call. It also adds to the leader's work |
| **A busy node tells the coordinators that it works for** | Chosen (`executor/src/load.rs`). At most five times a second, and only while its workers are busy for half of the time. A quiet cluster sends nothing |

## What it does then

A shard stays with its first replica while that is quiet. Otherwise each query draws a replica, with odds of one over the cube of the load. Always taking the least busy would send all coordinators to one node for as long as their news lasts.

| plan | moves |
|---|---|
| A light fetch | Only off a node that is much busier than another replica. Otherwise it goes on calling as few nodes as it can, which matters most when all are busy |
| Any other fetch of up to four shards | By the draw, with no new plan |
| An ordinary plan with a scan of up to four shards | It is planned again with that shard on the drawn replica. Only its first attempt is |
| A scan of all shards, and a write | Not at all |

The other nodes must work out the same owners. `Terms::avoided` could have said it, but writes also distrust the nodes in that list. A new field would have ended rolling upgrades. So the upper half of the numbers of replica groups names a shard and one of its replicas (`reassignment.rs`).

## Not built

- One query still reads a large key's rows on one node. Dividing a shard's segments among its replicas would shorten that query, but save no work.
- A shard never gets a fourth replica. So the hot tenant's queries can use three nodes at most.
