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

## The tables for b0da9c4 and before

```sh
shardline bench --nodes 16 --memory 4GiB --domains 3 --gb 11 --seed 7 --idle 15 --variants 1
shardline bench --workload harder --nodes 400 --memory 128MiB --gb 17 --seed 7 --idle 30 --variants 1 --dir /dev/shm/wide
shardline bench --workload tpcds --scale 10 --nodes 8 --memory 4GiB
```

| geometric means | wait, s | against DuckDB | CPU, s | against DuckDB | MB between nodes |
|---|---|---|---|---|---|
| Larkspur, 16 nodes, 11 GB | 0.057 | 1.21 | 0.58 | 1.41 | 0.63 |
| Larkspur, 400 nodes, 17 GB | 0.173 | 2.83 | 3.82 | 6.04 | 5.79 |
| TPC-DS without q49, 8 nodes, scale factor 10 | 0.092 | 1.34 | 1.33 | 2.01 | 0.18 |

All 99 queries of TPC-DS run and are right. q49 was measured apart, at 2.2 times DuckDB's CPU. The worst are q04 (15 times), q06 (9.5), q25 and q11 (6.0).

```sh
shardline bench --workload harder --nodes 400 --memory 128MiB --gb 17 --seed 7 --climb --per-hour 6000,9000,12000,16000 --seconds 120
```

| an hour | queries, all right | slowest 1%, s: short | medium | heavy | longest load, s | CPU a query, s | MB a query: recurring | ad hoc |
|---|---|---|---|---|---|---|---|---|
| 6,000 | 207 | 0.55 | 1.11 | 0.71 | 4.7 | 4.7 | 10.8 | 4.1 |
| 9,000 | 284 | 0.77 | 1.30 | 1.65 | 5.2 | 5.0 | 13.4 | 3.1 |
| 12,000 | 410 | 1.15 | 1.66 | 1.86 | 5.9 | 4.2 | 12.1 | 3.4 |
| 16,000 | 514 | 1.48 | 1.80 | 2.12 | 8.7 | 4.4 | 12.5 | 3.2 |

So **at least 16,000 an hour** keep the aims at 17 GB. Higher rates and 69 GB have not been measured. The data was loaded in memory-backed storage and then copied to the disk, anew before 6,000 and before 12,000.


```sh
shardline bench $LIVE --joins 100 --commits 4
shardline bench $LIVE --joins 0 --per-hour 0 --checks 0 --commits 30 --writers 16 --seconds 30    # transactions alone
```

| joins and transactions a second: asked for | reached | slowest 1%, s | cores | MB/s on loopback | files at the end |
|---|---|---|---|---|---|
| 100 and 4 | 101 and 4.2 | 0.061 and 0.19 | 9.5 | 6.1 | 52,000 |
| 50 and 10 | 51 and 9.9 | 0.057 and 0.24 | 8.5 | 7.5 | 113,000 |
| 1,000 and 200 | **303 and 13** | 56% and 90% were never sent | 23.7 | 16.1 | 146,000 |
| none and 30, for 30 s | 24 | 7.8 | 10.3 | 10.9 | 137,000 |

Each run began with 12,000 files, and no checked answer was wrong. Alone, a transaction costs 430 ms of CPU and 455 KB, which is 86 times its text. Runs longer than a minute have not been measured.

## Larger runs of earlier builds

These have not been measured again. All had 32 cores and nodes of 128 MiB, and fixed literals. [The journal](1143-earlier-runs-on-one-machine.md) has every run with its build.

| `shardline bench --memory 128MiB` with | result |
|---|---|
| `--nodes 16 --gb 2.76` | 0.036 s, which is 0.92 to 0.97 times DuckDB's wait, and 0.56 MB |
| `--nodes 400 --gb 69 --idle 12` | 0.265 s, which is 2.2 times DuckDB's wait, and 14.2 MB. An idle node sends 113 bytes a second and holds 21.5 MiB |
| `--nodes 400 --gb 69 --seed 7 --per-hour 2000,6000 --seconds 20,200 --at 0:loads` | At 6,000 an hour, in three runs in memory-backed storage, the slowest 1% waited 1.3 to 2.2, 3.0 to 3.7 and 6.6 to 9.7 s by class |
