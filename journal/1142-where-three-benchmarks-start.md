# Where three benchmarks start

The figures that [the benchmarks' page](../docs/benchmarks.md) first gave for the live workload, the harder mix and TPC-DS are those of `b0da9c4`, driven through `--binary` by `5f32b32`.
q49 and the steps from 12,000 an hour were driven by `5c0d302`, on a second machine of the same kind. Each is a single run with seed 7, so no range is known.

| | `b0da9c4` |
|---|---|
| Live, 16 nodes, one minute | Keeps the aims at 100 joins and 4 transactions a second, and at 50 and 10. Asked for 1,000 and 200, it reaches 303 and 13. Nothing between was tried |
| Transactions alone | 24 a second, at 430 ms of CPU, 455 KB and about 175 files each |
| The harder mix, 400 nodes, 17 GB | Keeps the aims at 16,000 an hour: 1.48, 1.80 and 2.12 s. Recurring shapes move 10.8 to 13.4 MB |
| TPC-DS, scale factor 10, 8 nodes | 2.01 times DuckDB's CPU as a geometric mean, and 398 against 151 core-seconds in sum, both without q49 |

The step at 20,000 an hour was cut off by the time that we had, before it was judged. At 4.4 core-seconds a query, 32 cores are full at 26,000, so the highest rate lies between 16,000 and that.
We had guessed that 12,000 would miss, and spent the first run on rates that were too low. In each step one query was missing from the cluster's history, and so from the bytes.

The live runs began on copies of a cluster that had been stopped soon after its load, so its disk still shrank during them, from 5.2 GB. The driver used at most 0.21 cores, and took up 99% of the requests within 5 ms.

## Four answers of TPC-DS that differed
None was our fault.

| | Ours | DuckDB's | Now |
|---|---|---|---|
| q40, q80: a sum of integer zeros in a column of decimals | `0`, by PostgreSQL's rule | `0.00` | That one pair counts as equal. Writing `0.00` in the queries would have spared us the slower numerics of mixed scales |
| q78: `round(23 / 40, 2)` on decimals | 0.58 | 0.57, since it divides in floats | The oracle rounds as a decimal |
| q49, at scale factor 10: a rank by a quotient | 340 | 342, since equal quotients differ as floats | The oracle ranks by twelve digits, and then agrees |

DuckDB is timed on the unchanged text. The data comes from the `tpcdsgen` crate and not from DuckDB's generator, because any chunk can be made alone: loads run in parallel, and need no files.
