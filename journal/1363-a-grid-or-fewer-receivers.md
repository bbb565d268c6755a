# A grid, relays, or fewer receivers

**Problem.** A shuffle among 400 nodes has 160,000 pairs. Each costs a frame, a write, a wake-up and two packets, however few rows it has. The planner priced a pair at its 200 bytes, and its CPU time at nothing.

**The price of a pair.** Queries 07 and 08, sent directly and in their best way, differ by 52 and 61 µs for each message (single runs on a busy machine). That is the machine's own 65 µs for a message among 400 processes,
so the way to gain is to send fewer. About half is the sender's, and half the receiver's.

| way | pairs on 400 nodes | rows cross | the work is on |
|---|---|---|---|
| direct | 160,000 | once | all |
| `few_receivers`: the next operator runs on k nodes | 400 k | once, but both sides of a join must move | k nodes |
| `relays`: through k nodes, each with a range of the hashes | about 400 k + shards | twice | k nodes |
| `grid`, new: to one of the receiver's group of 20, then within it | 16,000 | twice | all |

A grid is two ordinary exchanges, and the first merely has another rule for its receivers. So credit, spilling and the proof needed no change, which [012](012-credit-and-relays.md) had feared.
The validator takes the first hop's result as not partitioned at all. Unlike relays, a grid can let NULLs and hot keys stay: they stay twice.

400 nodes, 6 GB, shuffles forced, without `reduction` and `fetching`. Medians of three on a quiet machine. Bytes are the kernel's.

| allowed | 07: core-seconds | messages a node | MB | 08: core-seconds | messages a node | MB |
|---|---|---|---|---|---|---|
| none of them | 9.0 | 348 | 22.0 | 13.9 | 409 | 48.4 |
| only `few_receivers` | 10.2 | 351 | 23.1 | 15.2 | 407 | 47.5 |
| only `relays` | **2.2** | 21 | 4.2 | 6.6 | 92 | 55.4 |
| only `grid` | 4.1 | 71 | 7.6 | **5.7** | 52 | 44.8 |

The second row shows only that the planner did not use few receivers for these forced joins. Left free at 2.9 GB, it sent query 08 to 32 nodes, for 3.3 core-seconds against 12.9 directly.

**Choice.** Each wins somewhere, so all stay and the cost decides. A pair now also costs 120 for its CPU time, beyond 16 pairs a node.

**What the price and the grid gain by themselves is next to nothing at 6 GB:** 16.2 messages a node instead of 16.9, and the same CPU time (1.76 against 1.74 core-seconds).
Few receivers and relays already cover such sizes. The grid is for shuffles of some million rows that are too large for a few nodes. It was not measured at 69 GB, nor on real links, where its even load should matter.

## What failed

- With any grid allowed, query 01 gathered its 48 groups through a "grid" of one group of 32 nodes, for 2.5 times the bytes. The busiest node's share made that look cheaper. A grid now needs four groups, and may send at most a tenth more than the direct shuffle.
- When query 07 on eight nodes moved 45% more, we blamed the price of pairs, and made 16 a node free. The cause was in [1361](1361-rows-that-travel-with-their-count.md). The free pairs stayed, since they leave the plans of small clusters as they were.

**Not built.** A shuffle of tens of millions of rows still goes directly, and pays about 9 core-seconds for its pairs. Perhaps a third of that is the receivers' wake-ups. Sockets that nobody polls until the total has come would save those.
