# A query on a third of the nodes

**Problem.** On 400 nodes the Larkspur mix took several times DuckDB's CPU, while one node takes half of it. [1360](1360-a-stage-in-two-messages.md) had left a flat profile, in which no function has 3%.

## What distribution costs

We loaded the rows of 69 GB (60 million orders, 180 million lines) with the three long texts of `orders` cut to one letter. Only query 13 reads those. Figures marked *busy* are from that cluster of 400 nodes of 128 MiB,
on 32 Xeon cores with a load of 100 to 800. There CPU times move by a third between runs, and bytes and messages hardly at all.

| paid for each | price, busy | how often on 400 nodes | in a typical query |
|---|---|---|---|
| node and stage | 0.4 ms | 400 to 1,600 | 0.2 to 0.6 core-seconds |
| node and operator, even with 120 rows | 0.1 ms, and up to 0.25 for a scan | about 4,000 | 0.6 |
| row of a broadcast, on each node | 15 to 30 ns, and as much for its table | 20 to 420 million | 1 to 12 |
| pair of a shuffle | one to three messages | up to 160,000 | up to 20 |

All four grow with the nodes, and none with the data. The third was the surprise: 260,000 customers on 400 nodes are 104 million rows, nearly twice the orders that they are joined with.

The floor of the mix is estimated at 0.3 core-seconds for its rows, and at 0.35 more for 400 nodes. We saw no way to make each of these prices three times smaller. So we pay them a third as often.

## The choice

Every shard has three replicas, so a third of the nodes can have all rows. A query that runs on those has a third of the stages' messages and of the broadcasts' copies, and a ninth of the pairs.
Nothing else changes: it is one more way to choose each shard's owner, as failover already does, and the proof of coverage is the same. Pinot routes queries to such *replica groups* too.

| 69 GB's rows, busy, single runs | all 400: core-seconds | MB | 200 of them: core-seconds | MB |
|---|---|---|---|---|
| 02, a small star | 1.75 | 2.0 | 0.91 | 0.7 |
| 03, a broadcast of all customers | 10.7 | 103 | 6.2 | 49 |
| 07, a shuffle of 3.6 million rows | 13.1 | 44 | 10.5 | 25 |
| 19, a broadcast of all products | 12.7 | 98 | 6.6 | 46 |

Each time is a query's first run, and the bytes are the kernel's. The second build also has the codec of [1541](1541-a-cheaper-shuffle.md). 
With that and [1542](1542-one-shard-at-a-time.md), the weighted mix there sends 29 MB a query instead of 48, and takes about half the CPU: 4.9 core-seconds against 10.3. The first is the better of two runs, and the second a cold run
on a busier machine, so the true gain is smaller. **The aim of about 2 is not shown.** Query 16 is over the limits below, and stays on all nodes.

### On a quiet machine

400 nodes of 128 MiB with 17 GB, on 32 EPYC cores, with reuse off. Each figure is the median of three alternating runs, with their range. The later build also has all other changes of its release.

| | 5263efc3 | after, on all nodes | after, in groups |
|---|---|---|---|
| each query alone, geometric mean: core-seconds | 2.80 (2.72 to 2.85) | 2.49 (2.45 to 2.95) | 1.66 (1.59 to 1.66) |
| its wait, ms | 136 (133 to 137) | 123 (120 to 149) | 91 (88 to 94) |
| its MB between nodes | 6.13 | 5.83 | 3.26 |
| the harder mix at 24,000 an hour for a minute: core-seconds a query | 3.14 (3.08 to 3.24) | | 2.14 (2.09 to 2.32) |
| its slowest 1% of short queries, s | 2.2 (1.6 to 2.5) | | 0.64 (0.48 to 0.69) |

So the groups by themselves save a third of the CPU and 44% of the bytes. We end at 2.2 times DuckDB's CPU, from 3.9. The next limits are the large shuffles, the operators' work on each row, and the fixed cost that is left on 137 nodes.

## Finding the groups

They are a greedy set cover of the shard map, so they need no record in the catalog and no message. The old layout put a node's four shards 1, 2, 3 and 4 nodes further on, and our cover of that needs every second node.
New clusters of 24 nodes or more use 1, 4, 7 and 10. A failed node's reads still go to four others.

| nodes in the largest group | old layout | stride of three | and kept across domains | and bids by share |
|---|---|---|---|---|
| 400 nodes | 200 | 137 | 137 | 137 |
| 400 in eight domains | | 202 | 137 | 137 |
| 360 grown to 400 | | | 202 | 167 |
| 50 grown to 200 | | | | 100 |

The textbook's greedy takes the node with the most uncovered shards. After a rebalance some have 11 and some 10, so it jumped about and lost the stride. Taking the largest *share* keeps it.

## What it costs

- On idle machines of their own, the rows take three times as long. So a group is used only up to 25,000 rows a thread for each node spared, and 4 MB shuffled by each. These limits are reasoned. **No run on real links has tested them.**
- The rule counts rows and trusts the estimate. A costly function on each row, or a join that explodes, waits up to three times as long.
- Under load all three replicas are read, so the cluster's page cache holds the hot columns three times. A lone client stays in its own node's group.
- A query is classed as short or heavy as if it ran on all nodes. Otherwise most of the mix would have entered the heavy queue, for less work than before.

## Tried or considered, and not kept

| | measured, busy | |
|---|---|---|
| No address randomisation; huge pages for the heap | 1.67 and 1.58 core-seconds at 6 GB, between 1.72 and 1.57 without | nothing |
| The program in huge pages, as in [1362](1362-arenas-and-huge-pages.md), but now with the pages confirmed | In three pairs of runs, a count of nothing took 14 to 33% less, query 02 13 to 30% less, and query 11 the same | It probably does help small stages. That is a few percent at 69 GB, and `top` would show 60 MB more for each node |
| A rebalancer that keeps the stride | not built | It would take 167 to about 137 |

**Idle nodes** still take 0.75 cores. Among the larger parts are the probe that makes a file every two seconds, and the look at every file's name every twenty. Both find faults, so we left them.

**Wrong guess.** That `size_scale = 11` on 6 GB shows the plans of 69 GB. Larkspur's dimensions do not grow, so it showed shuffles where the real plans broadcast.
