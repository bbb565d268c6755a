# Replica groups lie evenly on the machines

**Problem.** On 50 machines of eight nodes, a query in a replica group waited for one machine, which had six of the group's nodes where the mean is 2.8 ([3040](3040-where-the-time-goes.md)).
A new map deals shards out in the order in which nodes joined, and every third node of that order is in the same group. So a machine's share of a group was left to chance.

## Options

| | for | against |
|---|---|---|
| Hand some of a crowded machine's shards to nodes outside the group | Helps existing clusters, and moves no data | A node's twelve shards go to four or more others, so each relief adds nodes and pairs. Not built |
| Let the rebalancer trade replicas until groups are even | Helps existing clusters | To change a node's group, all of its data must move. Not built |
| Reorder the nodes of a new map within each triple of ids | The search for groups stays as it is | Built first. It fails when machines start one after the other |
| **Interleave the domains, reorder the triples, and find groups without the ids** | Even in every order of joining | Every node must find the same groups, so it waits for cluster version 9 |

The most shards that a group reads on one machine, and in brackets the most nodes in a group. A unit test prints these. Random orders show the worst of four.

| machines, nodes on each | they join | even | before | triples only | chosen |
|---|---|---|---|---|---|
| 50, 8 | at random | 32 | 72 (141) | 46 (139) | 46 (138) |
| 50, 8 | machine after machine | 32 | 82 (151) | 82 (151) | 36 (137) |
| 48, 8 | one from each in turn | 32 | 96 (128) | | 36 (128) |
| 25, 16 | machine after machine | 64 | 192 (144) | 192 (144) | 69 (137) |
| 12, 6 | machine after machine | 24 | 55 (32) | 55 (32) | 34 (25) |
| 48, 3 | machine after machine | 12 | 12 (48) | 12 (48) | **21** (49) |

Eight nodes split as three, three and two, so 36 is the least for them. A node more than that is one that closes the ring, or that took a replica from a voter. The last row got worse for that reason.
These figures are from before such a trade learnt to keep a replica's group whatever the ids are.

## How

- Each node is an edge between its triple and a set of three nodes of its domain. That graph is bipartite with degree three, so its edges can be coloured with three groups. Every domain then has equal shares, give or take one node.
- With fewer than twelve domains nothing is reordered. Those are zones, and a group that is one zone keeps its traffic inside it.
- The greedy cover broke ties by the lowest id. When two nodes with neighbouring ids shared no shard, it began two different groups at once. A tie now goes to a node that is the last unspoilt holder of some shard, which must be in the same group as those chosen.

**Wrong guess.** That the order of the nodes was the whole cause. For 12 machines that start one after the other the layout had groups of 24, and the search found 32.

## What is left

A cluster that has data keeps its layout, and nothing moves. One that grows gets no even groups either, since the rebalancer does not know of them.
