# Merges at the end of a parallel load

**Problem.** Queries straight after sixteen parallel COPYs of 17 GB into 400 nodes cost 2.3 times what they did a minute later. [2861](2861-what-nodes-and-pairs-spend.md) blamed the commits of 4,800 merges.

**What we saw.** After the last COPY, nodes without a query took 10 cores and sent 146 MB a second, and came to rest after 30 s. By arithmetic those bytes are the merged segments on their way to two replicas. Commits are one for each node and table,
and the leader already announces them in batches. The trouble was when the merges ran:

- A merge of 512 KB or more waited for the loads of all tables, so the first table's merge waited for the last table's load.
- A node of a cluster of 400 looks for work every 10 to 30 s. So the merges were spread over the half minute after the load, and until then each query opened sixteen segments in a shard.
- Fewer than 16 segments, or four tiny ones, were never merged. So a merge that came too early left the later segments for good, which is probably why `orders` kept 2,156 segments in 1,600 shards.

| option | |
|---|---|
| Commit the merges of many nodes together | It saves neither the bytes nor the wait |
| Each replica merges its own copy | No bytes, but three times the CPU, and the replicas' files must come out equal |
| Merges give way to queries | The queries then keep opening the small segments |
| The last COPY waits for the merge | A client would wait for 400 nodes' background work, and nobody knows which COPY is the last |
| **Merge a table as soon as its own loads have committed** | Chosen. Only this one was built |

A node remembers the intents of the loads that were part of a parallel one. Half a second after one ends, compaction looks, and then at intervals that double. It merges once every such intent of the table is among the segments, or has had ten seconds to commit.
For a minute, two segments are then enough, and other tables' loads do not hold the merge up. The rule that a segment waits until those after it add half of its size still holds, so a row is not rewritten without bound.

## Result

400 nodes of 128 MiB with 17 GB in memory-backed storage, on 32 quiet EPYC cores. One build had a switch for this change alone ([the patch](rivals/3021-switches.patch), against f0327467), and loaded four times: old, new, old, new.
The 22 queries began as soon as the load had returned, three times each with the same literals. CPU times are those of all nodes, with whatever upkeep ran meanwhile.

| | old | new |
|---|---|---|
| the weighted mix at once, CPU ms a query | 3,325 and 3,525 | 1,532 and 1,500 |
| the same 50 s after that pass | 1,439 | 1,379 |
| **at once over later** | **2.3** | **1.11** |
| the same by geometric means | 2.6 | 1.07 |
| MB on loopback during one run of each query, at once | 733 and 839 | 322 and 322 |
| the load, s | 29.4 and 26.3 | 30.3 and 31.3 |
| core-seconds when it returns | 739 and 648 | 744 and 770 |
| core-seconds after the load, 66 queries and 50 s of rest | 1,148 | 970 |
| segments at rest | 21,965 | 20,816 |

The later figures are from one run each.

**What it costs.** The load returns 1 to 5 s later, since it now shares the cores with the merges. With compaction it still takes about 2.6 times DuckDB's CPU, where the aim is twice.
For a minute afterwards, upkeep takes one or two cores more than usual. That is probably the sweep of the replaced segments; we have no profile of it.

**What it misses.** A node knows a parallel load only from the fourth COPY at once, or the third overlap. On 48 nodes, `line_items` came in two COPYs and kept two segments in each shard, most likely for that reason. 69 GB and real disks were not measured.

**Wrong guess.** That the commits were the cost.
