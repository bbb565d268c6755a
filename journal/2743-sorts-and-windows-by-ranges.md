# Sorts and windows by ranges

**Problem.** A sort, a window without partitions and a percentile ran on one node, however many there were. On 16 nodes, one node used 2.5 to 3.2 s of the 2.8 to 3.9 s that such a query took in all.

**Options for a window**

| Option | Verdict |
|---|---|
| The window's operator exchanges its totals with the other nodes while it runs | Not built. A LIMIT above may drop the operator on one node, and the others would wait for totals or go without them. |
| Hold the window's output, and take the totals from there | Not built. It would serve `dense_rank` too, but holds all rows twice. |
| Hold the input, and read it once for the rows and once for each range's totals | Chosen. The correction is an ordinary join and an expression, which spill and are validated already. |

The bounds are held too, since both readings must cut alike. The validator checks that. Only partitions that contain a bound can span two ranges, so only those get totals.
A sample by the key's hash would be repeatable, but would be empty for a key with few values. So it is random.

For `ORDER BY`, a merge on the coordinator would still compare every row there. Each node instead packs its sorted range into numbered frames, and the coordinator sorts only those.

**Figures.** 8 million rows, nodes of one thread, two runs each. The old build was measured earlier, on a busier machine, and not alternately, so only CPU times are compared with it.

| seconds | busiest node's CPU of 16: before | after | all CPU: before | after | wait on 1 node | on 16 | times as fast |
|---|---|---|---|---|---|---|---|
| `ORDER BY`, all rows to the client | 3.1-3.2 | 0.71-0.77 | 3.7-3.9 | 3.4-3.7 | 2.3-2.5 | 0.92-1.04 | 2.2-2.7 |
| `ntile` | 2.8-2.9 | 0.33 | 3.5-3.6 | 4.0-4.3 | 1.7-2.3 | 0.45-0.50 | 3.4-5.0 |
| `rank` and a running sum | 2.5-2.6 | 0.26-0.28 | 2.8-3.0 | 3.5-3.6 | 2.0-2.1 | 0.36-0.37 | 5.5-5.8 |
| `row_number` by a key of which one value has 8% | 0.33-0.35 | 0.26-0.28 | 2.2-2.4 | 3.6-3.7 | 1.3-1.4 | 0.37-0.38 | 3.5-3.7 |
| a median for each of 3 keys | 1.5-1.9 | 0.57-0.58 | 5.4-6.1 | 7.7-7.9 | 4.0-4.5 | 0.84 | 4.8-5.3 |
| a total for each of 3 keys, beside every row | 0.61-0.66 | 0.10-0.11 | 2.2 | 1.4 | 1.8-1.9 | 0.15 | 12 |

**The aim of eight times was missed,** except where no row moves. Sixteen nodes use 1.5 to 2.8 times the CPU of one, which has no shuffle, no second reading and no join. That was not profiled. The sorted answer is also written out by one thread.

**A poor trade.** The key with 8% is just past the rule's threshold of twice a fair share. It costs 60% more CPU, and spares the busiest node a fifth. The threshold should probably be higher.

**Changed at the same time, and not measured alone**

- A single worker also deals a window's partitions into shares, so that each is sorted within the cache. A profile of `lag` by a text key had shown comparing and copying at the top.
- `percentile_cont` of exact numbers casts its two results and not every row. Beside `percentile_disc` of the same column, every row had been ranked twice.

**Open.** `dense_rank`, `lag`, `lead` and moving frames stay on one node. Rows that tie are never parted.
