# Machines are kept even, and a drain splits nothing

**Problem.** The rebalancer knew nodes and failure domains, but not that eight nodes share two cores. That had two costs.

## A split for a fiftieth of the nodes

A map of 400 nodes has 1,600 shards. On 392 some node must read five, which is 22% above the average, and [101](101-splits.md) allows 20%. On 408 some node reads only three, which is 23% below it.
Either way all data was rewritten three times, and every table had twice the segments from then on. [4050](4050-the-shard-map-changes-in-waves.md) has what queries made of that.

| | |
|---|---|
| Never split for a drain | The catalog forgets a drained node, and the split would follow then. It leaves the growth by one machine. |
| Allow 25% everywhere | It gives up the rule for nodes that have a machine each, where the busiest one does set the pace. |
| **Apply the rule to machines** | Chosen. A machine reads 32 or 33 shards, so it is even to 2%. Domains count as machines from twelve on, as in [3240](3240-replica-groups-lie-evenly.md), and the median one decides. |

The price: a lone query on an idle cluster with a core for each node can wait a quarter longer for the nodes that have five shards. A cluster whose nodes each have a domain of their own is split as before.

## Groups that fell apart

A replica went to the emptiest node, whatever its replica group. That drew the heir into a second group, and threw the search for groups off its stride. Now ties go to a node of the group that the replica serves, and then to the emptiest machine.
A new node is meant for the group that its machine has least of. Reads are also handed on between machines, where that leaves the nodes as even as they were.

These are counted on the maps themselves, for machines of eight nodes that joined in random order. Each is the worse of two orders.

| | reads of the fullest machine: before, after | in all three groups together | in one group | nodes in the largest group | most copies to one machine |
|---|---|---|---|---|---|
| a fresh map of 400 | 32 | 103 | 45 | 137 | |
| 400 to 392, without a split | 40, **33** | 151, **108** | 60, **48** | 156, **136** | 6, **2** |
| 400 to 448 | 32, **29** | 96, 98 | 48, **41** | 176, **158** | 80, 80 |
| then to 440 | 32, **30** | 138, **100** | 59, **42** | 182, **153** | 8, 8 |

As many replicas are copied as before. A plan takes 180 ms instead of 140, and turns the reads of 50 more shards.

**What is left.** A third of 448 is 150. A ring whose length is no multiple of three has a seam, and new nodes link places on both sides of it, so the greedy search still wastes up to a dozen nodes.
If more machines join while the first are receiving, the plan is made anew, and the largest group had 182 nodes. The machines were even then too.
