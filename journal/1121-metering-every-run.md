# Metering every run: rows and own CPU for each operator

## The problem

Operators were counted only under EXPLAIN ANALYZE, and its time is that of an operator's last row. So a scan, the join above it and their aggregation all showed the same time, and nothing could
notice a join that explodes in an ordinary query. Always counting must cost neither CPU nor bytes that anybody notices.

## The clock

| Option | Why not |
|---|---|
| The wall clock around each poll | It counts time off the core. With 400 nodes on 32 cores, and heavy threads that give way, that can be most of it. |
| The thread's CPU clock around each poll | Two system calls for each operator and batch, also for the tiny batches of a wide shuffle. |
| **The CPU clock at most every 200 µs, and the wall clock between** | A thread that loses its core for longer is read truly when it returns. So the error of one step is at most 200 µs. |

Only the last was built. Time goes to the innermost meter, so an operator does not pay for its inputs. Subtracting the inputs' totals afterwards would be wrong where they are polled in other tasks, as under `merge`.
A task that is spawned for `Caller` inherits the meter. That charges routing and encoding to their exchange with no change in that crate. The relays of a broadcast and the sockets are charged to no operator.

## Bytes

Larkspur at 0.1 GB on eight nodes, where reports weigh most. Each figure is the median of seven loads, from the test in `tests/bytes.rs`.

| Bytes moved | b0da9c4 | Two numbers for each operator, ticks of 10 µs (6b5bd22) | Packed, ticks of 100 µs |
|---|---|---|---|
| 01_monthly_revenue | 3,321 | 3,545 | 3,482 |
| 06_overestimate | 2,882 | 3,071 | 2,967 |
| 18_one_order | 1,231 | 1,312 | 1,282 |
| 03_segment_revenue | 168,886 | 169,141 | 169,075 |

Packed, the 22 queries move 1.4% more as a geometric mean, 0.7% more in sum, and at worst 4.8% more. At 0.5 GB on four nodes the sum grew by 0.4%. Nothing was run on hundreds of nodes.
The price of the coarser tick is that an operator which takes a node under 50 µs shows no CPU. Each operator's busiest node and last row are still reported only under EXPLAIN ANALYZE.

A wrong guess: the unpacked form first seemed to add 18%, and the message of the commit that packs it says so. That was against `tests/bytes.txt`, whose 2,595 for query 06 b0da9c4 already exceeds by 11%.
That query is now 4% below the test's limit.

## CPU

The machine has no counter of instructions, and was very busy. So two clusters of four nodes ran Larkspur at 0.5 GB at the same time on the same cores, five times. The figure is the CPU of all 22 queries, over that of b0da9c4.

| Build | Five rounds | Mean |
|---|---|---|
| This change, built incrementally | 1.03, 1.18, 0.98, 1.07, 1.05 | 1.06 |
| A later commit with other changes too (1a67973), built whole as b0da9c4 was | 0.98, 0.89, 1.07, 1.00, 1.08 | 1.00 |

The first row compares two ways to build as well, which was noticed too late. Neither row could show a cost under about 5%. In a profile, the meters and all readings of any clock together
have 0.4% of the samples, where the nodes' own code has 20%, and the kernel and the C library 30%. The rest was DuckDB, which checked the answers.
