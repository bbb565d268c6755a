# Why sorts gain less than eight times, and the other checks of text keys

**Problem.** A sort, a window over all rows and a window with a hot key should be eight times as fast on 16 nodes as on one. [2743](2743-sorts-and-windows-by-ranges.md) reached two to six. **That aim is still missed, and nothing here changes it.**

The machine had no idle cores, so waits mean nothing. We took each operator's CPU from `EXPLAIN ANALYZE` instead: 4 million rows, nodes of one thread, the best of three, in milliseconds. The two clusters ran one after the other.

| | one node | 16 nodes, together | of that: the sort or window | shuffle | cutting | sample | the rest |
|---|---|---|---|---|---|---|---|
| `ORDER BY` | 402 | 778 | 249 | 300 | 71 | 58 | 100 |
| `ntile` | 249 | 519 | 248 | 79 | 45 | 42 | 105 |
| `rank` and a running sum | 435 | 1,212 | 651 | 262 | 72 | 59 | 168 |
| `row_number`, with half of the rows in one key | 440 | 1,408 | 499 | 379 | 191 | 68 | 271 |

**The windows have no serial step.** No operator's slowest node has much more than its share. Sixteen nodes do two to three times the work of one, which allows five to eight times the speed at best.

**The sort has one.** When its rows go to the client, the coordinator's process takes 729 ms and no other over 105, where a single node takes 737 for everything. With the rows discarded, the coordinator takes 147.
So the step is turning frames into the protocol's rows for one connection. An answer that is read from several nodes would remove it. That is not built, and nor is a cheaper `random()` for the sample.

## The other checks

Single runs on the same crowded machine, before the prefetching of [3222](3222-windows-leaders-and-prefetching.md).

| | |
|---|---|
| Three filters that can fail, against the same in a subquery | The same bytes: 20.6, 3.0 and 2.0 KB |
| Twelve joins and windows that used to make all pairs, with four times the rows | 0.7 to 2.5 times the CPU |
| 50 distinct counts against 10 | 7.4 times the CPU on three nodes of two threads, where the old build read 3.7. On four nodes of one thread 17 times, which we did not explain |

| A million wide rows on three nodes, against DuckDB's CPU (aim: 2) | this build | the old one, minutes later |
|---|---|---|
| The latest row: one column, 30 columns, before a selective join | **2.9**, 1.2, 2.0 | 1.7, 0.9, 1.3 |
| Two distinct counts, and the same under `ROLLUP` | **3.8**, 2.0 | 1.9, 1.5 |
| `concat_ws`, its digest, that read five times, and casts to text | 1.6, 0.9, 0.9, 0.9 | **2.3**, 1.0, 1.0, 1.0 |
| Three ways to update one column | **30 to 40** | **26 to 54** |

DuckDB's own times differed by up to a factor of two between these runs. The latest row was therefore timed again with the builds in turn ([3222](3222-windows-leaders-and-prefetching.md)). The distinct counts were not.
