# Point plans: a selective join is one stage, and fetches by key

## The problem

Sixteen nodes served 303 dashboard joins a second, and the aim is 1,000 within 32 cores, beside the writers. That leaves a join 10 to 15 ms of CPU in the whole cluster.

The figures here are for Larkspur at 4 GB on 16 nodes of 2 GiB in three domains, with 64 shards. Each shape ran alone with fresh Zipf literals, and the figure is the CPU time of all nodes. All 16 nodes shared four cores
of a machine that was compiling all the while, so every step ran on cold caches. Trust the ratios. The answers were the same in every column.

| ms of CPU, and KB on loopback | d989894 | lookups and the early LIMIT, but no point plans | with point plans |
|---|---|---|---|
| order_lines | 9.5, 5.0 | 10.4, 5.0 | 6.7, 3.1 |
| order_header | 11.3, 4.1 | 12.3, 4.1 | 7.0, 3.1 |
| order_returns | 14.7, 8.8 | 12.8, 8.8 | 7.2, 3.6 |
| customer_visits | 6.2, 2.5 | 5.4, 2.5 | 5.6, 2.2 |
| customer_reviews | 33.2, 27.6 | 29.7, 27.6 | 9.0, 6.8 |
| product_stock | 11.2, 5.0 | 10.6, 5.0 | 6.8, 3.3 |
| customer_orders | 106.1, 62.9 | 32.8, 31.8 | 15.2, 10.5 |
| customer_spending | 50.4, 20.4 | 39.7, 20.5 | 12.4, 5.6 |
| store_shoppers | 42.6, 24.3 | 36.1, 24.6 | 14.9, 7.7 |
| product_sales | 29.5, 11.2 | 36.6, 11.6 | 12.0, 4.1 |
| store_returns | 41.3, 23.8 | 37.7, 24.2 | 11.3, 6.0 |
| three_weeks (no point plan) | 101.8, 57.0 | 88.8, 57.0 | 86.4, 56.7 |
| **the mix, in three rounds** | 38.2, 38.0, 40.0 ms; 20.9 KB | 28.1, 27.2, 28.2 ms; 17.3 KB | 13.5, 13.8, 14.5 ms; 7.8 KB |

The last two columns are one build, which also had dictionaries and narrow values in its scans. That is where the gain of three_weeks comes from.

## The roofline

A point shape reads at most a few thousand rows. At a cache miss for each value that is under 0.5 ms. A message with its wake-up costs 30 to 65 µs, and a shape needs 4 to 30 of them: up to 2 ms. Parsing and binding are about 0.3 ms.
So the floor is 1 to 3 ms, and rows are the least of it. The old plans paid for *nodes*: two to five stages, each on all 16, each planned anew.

## Options

| Option | Verdict |
|---|---|
| A stage for each hop, with the keys as literals in the next plan. It existed, for up to 128 rows | It prunes shards, but pays a search, a tree and a measurement for each hop. It is the middle column |
| One stage with exchanges, where a node wakes when rows reach it | Not built. The proof of completeness needs a report from every node that *could* have got rows |
| Chains, where each node passes its rows on to the next | Not built. Fewer messages, but counting them to an end is the same problem again |
| **The coordinator joins, and pulls each next relation by a call** | Chosen. A call has one answer, so it proves itself complete. It starts when the join above has its keys |

Any exchange-free plan can be fetched, so colocated joins, partial aggregates and a top-N still run where the rows are. Keys pass through filters, widening casts, groupings, windows and the preserved side of joins.

**Fewer nodes.** A fetch is not tied to the owners. It reads the coordinator's replicas, and then greedily the nodes that cover most: about 6 of 16 for all shards. Ties are drawn by the query's id, so a hot shard's three replicas share its reads.
The price is that every replica caches the hot pages. The first version drew the first node at random, to spread one coordinator's load over the domains. That called 7 nodes, and a coordinator with all the clients is the bottleneck anyway.

**Each shard a node.** A plan that is right for the owners may be wrong for other replicas, since it may rely on two shards sharing a node. So the search and the validator run on an imagined cluster in which each shard is a node.
Neither needed a new rule for partitioning, and the nodes of a gather are then exactly the shards to read.

**The order** is greedy from each filtered relation, with colocated joins first. A full search would have cost more than most of these queries.

## When the estimate is wrong

A fetch has a budget of bytes, and each operator one of rows. Beyond either, the statement starts again without the technique. What is lost is bounded by those budgets. Zipf keys are often 100 times their estimate
(763 rows for 7), and that is well within them. A point plan runs on one worker, but a scan that has found no index after 2 ms is shared among all.

## Wrong guesses

- That a plan within 8 KB a node cannot lose on bytes. Query 16 at 0.1 GB went from 28 to 42 KB. Now a plan above 1 KB a node is compared with the ordinary one.
- That this comparison would mend query 16. The cause was the estimate: a scan tests each part of a composite key by itself, so 30,000 rows passed where 1,300 matched.
- That the remaining 5 ms of the simplest shape had a hot spot. No function has 3%. Of order_header, a third is the session (tokens, binding, planning), a quarter sockets and the leader, and the rest pipelines. The allocator is 16% across all of them.
  Huge pages for the heap gained 5%. The kernel refused to collapse the program's text into huge pages, probably since its offset in the file is not aligned.

## Not built

Two lookups by one key, as customers and their loyalty accounts, are two rounds of calls where one would do. Independent lookups wait for one another. Writes do not use point plans.
