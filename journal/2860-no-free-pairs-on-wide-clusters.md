# No free pairs on wide clusters

**Problem.** On 400 nodes the small joins of Larkspur took 4 to 11 times DuckDB's CPU. Their plans sent 100 groups from 137 nodes to four and then to one, or 226,000 rows through a grid of 3,200 pairs.
The planner let every node have 16 pairs of each exchange for free, so that small clusters would spend no bytes on CPU time ([1363](1363-a-grid-or-fewer-receivers.md)). Among 137 nodes that is 2,192 pairs, or 130 ms of CPU, for each exchange.
So the price that [2724](2724-the-price-of-nodes-and-pairs.md) raised never applied to a small shuffle.

**How we measured.** 400 nodes of 128 MiB held 17 GB in memory-backed storage, on 16 cores of a Xeon whose load was 200 to 400. Only the coordinator had a build that read its prices from a file, so each query ran under all prices in turn.
CPU times are medians of two or three, less 0.65 cores of idle upkeep during the wait. Equal plans differ by up to 10%. Packets are the kernel's, and hardly vary. All answers were equal.

| query | as before: CPU ms | packets | no free pairs: CPU ms | packets | and twice the price: CPU ms | packets |
|---|---|---|---|---|---|---|
| 03 | 2,489 | 20,300 | 2,401, the same plan | 20,500 | 2,094 | 5,800 |
| 04 | 646 | 2,500 | 659 | 1,700 | 645 | 1,700 |
| 05 | 911 | 9,800 | 700 | 3,800 | 686 | 3,700 |
| 07 | 1,777 | 8,900 | 1,564 | 5,700 | 1,622 | 5,800 |
| 10 | 1,277 | 9,800 | 1,197 | 4,300 | 1,004 | 4,300 |
| 11 | 474 | 2,600 | 431 | 1,700 | 435 | 1,600 |
| 13 | 711 | 6,100 | 504 | 4,000 | 497 | 3,800 |
| 15 | 1,836 | 7,400 | the same plan | | 2,618 | 5,500 |
| 17 | 487 | 2,900 | 452 | 1,800 | 433 | 1,700 |
| 22 | 1,939 | 17,300 | 1,451 | 10,900 | 1,337 | 10,500 |

Without free pairs the bytes of these queries fall by 7% as a geometric mean, and none rises by more than 2%.

**Choice.** An exchange among up to 16 nodes has all 256 pairs for free, so small clusters and single nodes plan as before. A wider one has 4,096 divided by its nodes, which is 30 among 137. The price of a pair stays.

| also tried | result |
|---|---|
| Twice the price of a pair | Query 03 gains a sixth, and query 15 loses more than that, for a fifth more bytes. A pair would cost as much as 120,000 rows in an operator, which is about twice the truth |
| Four times the price | Query 08 moves 13% more and is no cheaper. Query 10 moves half as much again |
| Twice the price, with rows priced three times as high and shuffled rows twice | It mends query 15, and was the cheapest, by 4%. That is within the noise, and it would change the plans of every small cluster |
| Ten times the price of a stage | Query 07 drops a stage and gains a tenth. Shuffles of up to 110 MB would no longer wait for a measurement, which is a risk on unknown data |
| 2,000 for each node of an exchange | No gain. Query 10 moves half as much again |
| A grid that may send twice the bytes | No plan changed, also at four times the sizes |

**What it costs.** Rows meet on fewer nodes. Query 07 now passes through eight relays, which each receive and send about 500 KB, where a node of the grid had 60 KB. At 25 Mbit/s for each node that would add about 0.3 s to its wait.
This is computed, and no run on slow links has tested it. The limit of 512 KB for the busiest link still weighs against more.
