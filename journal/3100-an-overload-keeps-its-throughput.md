# An overload keeps its throughput

## The problem

In one run on a crowded machine, 600 joins a second that were asked for gave 575, and 1,400 gave 171 ([2921](2921-a-hot-shard-is-read-on-its-replicas.md)). Other work had doubled between the two, so nobody knew whether that was real.

## It was not

These runs are of a812e062, on a machine of 32 cores that ran nothing else: `bench --workload tenants --gb 4` on 16 nodes of two threads and 4 GiB, with 500 connections and 200 commits a second.
Each row is **one run** of 12 seconds, after six to warm the caches. The host had other tenants, most of all in the first run.

| joins asked for | writers | joins reached | commits reached | median of commits, s | cores: short, heavy, session, io |
|---|---|---|---|---|---|
| 1,000 | 16 | 984 | 200 | 0.79 | 9.8, 4.8, 3.8, 2.1 |
| 2,000 | 16 | 1,399 | **169** | 1.10 | 11.5, 4.8, 4.3, 2.1 |
| 4,000 | 16 | 1,461 | 200 | 0.20 | 12.1, 3.5, 4.5, 2.2 |
| 8,000 | 100 | 1,369 | 208 | 0.09 | 11.9, 4.2, 4.4, 2.2 |

So at 2.7 times the capacity all of it is served, and at 5.5 times 94%. The backlog of [2920](2920-an-overload-waits-on-its-own-node.md) does its job, and admission was left as it is.

## What sets the capacity

In every run the three replicas of the largest tenant's shard used 2.6 to 3.0 cores each, and the other nodes 0.8 to 1.6. A quarter of the machine stays idle. Every connection sooner or later waits for one of those three nodes, so no order of admission could serve more.
It takes less work for each of that tenant's rows ([3102](3102-what-a-large-tenants-scans-cost.md)), or more nodes that can read them.

**The slowest 1% is one shape.** `reach` counts the distinct contacts among most of a tenant's tickets. For the large tenant that is 1.5% of all joins, and heavy. At 2 GB it takes 100 ms of CPU, of which 79 go into one hash table.
At 4 GB and 1,000 joins a second, the six `heavy` threads of the three replicas can no longer keep up, and it waits 6 s while every other shape but `search` is within 0.31 s.

| option | verdict |
|---|---|
| Divide a large key's segments among its replicas | It shortens one query on a quiet cluster. Here all three replicas are full already. Not built |
| Shuffle the rows to all nodes for the aggregate | It uses the idle nodes. The planner prices bytes and work, and knows nothing of full nodes. Not built |
| A fourth replica | Quorums, replica groups and the rebalancer all count on three. Not built |
