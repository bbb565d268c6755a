# Leaving a straggler

**Problem.** With one node of 16 stopped for 90 ms of every 100, a scan of 0.85 s took 6.1 to 6.4 s, four times in a row. [Lateness](141-slow-nodes.md) cannot help the
first statements, and cannot tell a slow node from one with more rows.

**The limit.** Perfect sharing takes 16 / 15.1 = 1.06 times as long. But a node has four shards, which cannot be divided. In a fresh layout of 16 nodes their second replicas are on four different nodes, so
leaving it costs 1.25. Leaving it even one shard costs 2.5 at a tenth of the speed. A partial share wins only for a node between 1.25 and 5 times as slow, and cannot beat 1.25 either.

| Option | |
|---|---|
| Hand over shards within a stage | Keeps the work done. But shuffles and held results are placed by the owners, so it is exact only in stages that have neither. |
| Weighted shares of a shuffle | Most shuffles go to the shards' owners, and so have the same grain. |
| Compare rows a second | A hot key or a costly row looks like slowness. |
| **Compare the length of turns with their CPU time, and start a new attempt** | Chosen, and the only one built. Owners and shares are fixed before an attempt's first row, so exactness is that of any failover. |

A slow node reports itself, and the coordinator asks its children for their own figure. **A wrong guess** was that silence would do as evidence that the others are fast. On an overloaded
machine with skewed data they are silent because they had no work. So three quarters must answer with a figure three times better. A node that alone spills is excused, and so is one pause.
The report waits for a second, and for a quarter of the attempt's age, so the work thrown away is in proportion to the time already lost. The existing quarantine remembers the verdict, and its doubling keeps it from flapping.

**Figures.** The expected cost is 1.25 times, and about a second. The machine was too busy to confirm it. A query of 22 s on 16 nodes left the slow node, and took 21, 22 and 15 s while the other load
on the machine fell. In a second trial the same kind of query took from 22 to 48 s with no node slowed. There the comparison did not convict the slow node before the probe of its CPU did.
Neither trial accused a sound node.

**Not helped:** a query that ends within a second, or that is admitted as short. One of 0.31 s took 2.5 to 2.7 times as long. Nor is a core that is slower by itself seen, since its CPU time grows too.
