# Two places where fewer bytes cost too much time

The planner counts in bytes, and prices work on rows so low that it only breaks ties. Twice that bought a few bytes with a long wait.

## Fetching with most of a row
A better estimate of joins ([entry 168](168-two-findings-of-the-fuzzer.md)) made query 08 fetch on 400 nodes, where it had shuffled. Each node asked for the customer and day of all its orders.

| query 08, 400 nodes, 69 GB, a busy machine | MB | wait, s | core-seconds | the busiest node receives |
|---|---|---|---|---|
| fetching (main at `c63a3eb`) | 177 | 2.0 to 3.0 | 57 | 582,000 rows |
| **one shuffle** | 258 | 1.3 to 1.8 | 32 to 36 | 251,000 rows |

The 81 MB are 0.2 MB a node, or 65 ms at 25 Mbit/s. The 25 core-seconds are 62 ms a node. So fetching only draws level on the slowest links that we aim at, and loses on all others.

We could have raised the price of every row, which would change plans that nobody has found fault with (not tried). Instead, fetching now needs keys that weigh at most half of their rows.
On 16 nodes no Larkspur query moves more for it. At 69 TB, query 10 is expected to move 3% more.

## Few receivers
A small shuffle goes to few nodes, since every pair of nodes costs about 200 bytes. On one machine that is free, as the cores are shared anyway. On 64 real machines query 17 sent 3.2 million rows
to 8 of them, and took 145 ms where 8 machines with an eighth of the data took 27.

Now each row that a receiver gets beyond 65,536, and beyond what a sender had, costs a byte. On 16 nodes no query moved more. On 400, pairs are so many that only small gathers changed.
[1144](1144-earlier-runs-on-many-machines.md) has the waits on real machines.
