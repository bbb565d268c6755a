# Earlier runs on one machine

The record of Larkspur's runs from the first version on, as [the benchmarks' page](../docs/benchmarks.md) used to keep it. That page now has only current figures.
All of these had a few fixed sets of literals, and loads that only append.

## Results on one machine

All have 32 cores, and nodes of 128 MiB. On the busy machine, waits are upper bounds and CPU times are too high.

| | result | commit, machine |
|---|---|---|
| 16 nodes, 2.76 GB, each query alone | 0.036 s, **0.97 and 0.92 times DuckDB** in two runs; 0.56 MB; peak 62 MiB | 4d151d9, quiet |
| the same, idle | 194 bytes a second, 25.5 MiB | 4d151d9, quiet |
| 400 nodes start | 1.1 s | 4d151d9, quiet |
| 400 nodes, idle with 60 million orders | 103 bytes a second, 21.2 MiB | 4d151d9, quiet |
| 400 nodes load 69 GB, on a disk | 296 s; peak 72 MiB. Compaction goes on for a while after it | c20edbf, quiet |
| 400 nodes, 69 GB, each query alone, two runs | 0.30 and 0.32 s, **2.2 times DuckDB**; 16.7 MB, **47 times less than Cloudberry** | c20edbf, quiet |
| the same, three runs, in turn with those | 0.35, 0.32 and 0.33 s, 2.3 times DuckDB; 18.5 to 19.5 MB | bad5efa, quiet |
| the same, one run | 0.265 s, **2.2 times DuckDB**; 14.2 MB, **55 times less than Cloudberry**; idle 113 bytes a second, 21.5 MiB | d65c3eb, quiet |
| query 18 in those runs | 3 KB, 5 to 7 ms (4 ms on 16 nodes at 4d151d9) | |

### The mix on 400 nodes, at 69 GB

The aims for the slowest 1% of short, medium and heavy queries are 1, 4 and 8 seconds at 2,000 an hour, and 2, 8 and 16 at 6,000. In every run below, every answer was right, no query failed,
and no node held more than 92 MiB. Most runs begin with 20 s at 2,000 an hour, in which nodes connect to each other; those queries are not counted. Data was in memory-backed storage.

**Before and after [threads that give way](146-threads-that-give-way.md)** and cheaper scans and joins: `b26ed46` and `86152e0` in turn, on a quiet machine, with a seed that we had not tuned on.
Each run is the same 309 queries, at 6,000 an hour with loads. With so few, the slowest 1% of medium and of heavy queries is the longest wait.

    shardline bench --nodes 400 --memory 128MiB --gb 69 --dir big --seed 7 --per-hour 2000,6000 --seconds 20,200 --at 0:loads

| run | slowest 1%, s: short | medium | heavy | median of short, s | core-seconds a query | MB a query |
|---|---|---|---|---|---|---|
| 1 | 5.43 → **1.31** | 6.81 → 3.01 | 11.94 → 6.57 | 0.42 → 0.14 | 10.9 → 8.4 | 42.5 → 40.3 |
| 2 | 2.86 → **1.47** | 4.45 → 3.39 | 8.06 → 8.12 | 0.27 → 0.15 | 9.6 → 8.8 | 42.1 → 40.5 |
| 3 | 3.29 → **2.15** | 4.10 → 3.74 | 9.19 → 9.69 | 0.29 → 0.15 | 10.0 → 8.9 | 42.2 → 40.6 |

The first old run lost CPU time to the machine's host. Heavy queries gained nothing that we can show. The load took 230 s before and 179 s after, once each.
**Two of the three runs are within the aims, so 6,000 an hour is about the limit,** and a machine that does anything else is beyond it. At 2,000 an hour short queries miss their aim of 1 s.

| an hour | meanwhile | queries | slowest 1%, s: short | medium | heavy | commit, machine |
|---|---|---|---|---|---|---|
| 2,000 | loads, and 9.4% of the replicas moved in 3 s | 659 | **1.3** | 2.3 | 4.3 | d65c3eb, quiet; no first 20 s left out |
| 6,000 | loads, and 9.4% of the replicas moved in 5 s | 678 | 2.4 | 5.1 | 8.2 | ee6de77, a compiler ran for part of it |
| 6,000 | nothing | 656 | 5.4 | 8.9 | 10.8 | d65c3eb, compilers and tests ran for most of it |
| 6,000 | a kill, and a pause of 30 s | 171 | 3.6 | 3.2 | 3.5 | the same run, quiet from here on |
| 20,000 for a minute | nothing | 368 | 98 (median 11) | 105 | 106 | the same run |
| 6,000, in the four minutes after that | nothing | 386 | 21 | 96 | 101 | the same run |
| 6,000, in the 90 s after those | nothing | 147 | 2.8 | 3.7 | 3.4 | the same run |
| 20,000 for a minute | nothing | 364 | 156 (median 29) | 160 | 159 | ee6de77, busy |

The longest wait of any query around the kill was 3.5 s, and around the pause 4.6 s, so neither added the 5 s that are allowed.
After the overload medium and heavy queries are back within their aims, and short ones at 2.8 s are not.
**Not measured** since the threads changed: what loads and moves add, which needs a pair of quiet runs, and rates above 6,000.

![The waits with loads and a rebalance, at ee6de77](1143-waits.svg)

Earlier runs, with one thread on each node for everything:

| an hour | meanwhile | queries | slowest 1%, s: short | medium | heavy | commit, machine |
|---|---|---|---|---|---|---|
| 6,000 | nothing | 672 | 5.4 | 12.7 | 10.5 | c20edbf, busy |
| 6,000 | nothing | 672 | **3.0** | 3.8 | 5.8 | about 82a27b6, nearly quiet |
| 6,000 | loads, and 9.4% of the replicas moved in 5 s | 672 | **5.3** | 6.9 | 7.4 | 30eae7f, quiet |
| 6,000 | the same | 672 | 6.2 | 8.4 | 9.2 | 8cbe228, busy |
| 6,000 | loads, a kill, a pause | 301 | 6.0 | 8.2 | 7.3 | 8cbe228, busy |
| 8,000 | loads | 601 | 9.4, then 4.2 | 12.1, then 4.9 | 21.5, then 12.2 | bad5efa, then c20edbf; quiet |
| 10,000 | loads | 601 | 13.1, then 5.5 | 12.9, then 9.7 | 18.2, then 17.0 | the same |
| 12,000 | loads | 601 | 41 | 47 | 55 | bad5efa, quiet |
| 20,000 for a minute | nothing | 365 | 81 | 79 | 73 | 8cbe228, busy |
| 6,000, from three to five minutes after that | nothing | 191 | 6.6 | 6.8 | 7.1 | the same run |

### Against the baseline

The tag `baseline` and `77949ea` in turn on a quiet machine: 16 nodes, 2.76 GB, new data for each pair, every answer right. The newer `bench --dsn` asked both clusters the mix, for 20 s at each rate.

| seed | alone: wait, s | loopback, MB | peak, MiB | 50,000 an hour: slowest 1% of short, medium, heavy, s | 150,000 an hour |
|---|---|---|---|---|---|
| 71 | 0.046 → 0.032 | 0.85 → 0.49 | 85 → 67 | 0.62, 0.64, 0.31 → 0.09, 0.15, 0.09 | 57, 51, 39 → 0.15, 0.20, 0.22 |
| 72 | 0.038 → 0.037 | 0.83 → 0.49 | 83 → 66 | 1.16, 0.92, 0.19 → 0.11, 0.16, 0.10 | 44, 37, 28 → 0.15, 0.21, 0.26 |
| 73 | 0.039 → 0.035 | 0.74 → 0.48 | 92 → 70 | 0.56, 0.26, 0.26 → 0.08, 0.14, 0.13 | 35, 27, 25 → 0.13, 0.18, 0.19 |

Asked alone, the gain in wait is within the baseline's own range. **Query 3 is slower,** 61 to 66 ms instead of 40, and queries 1, 5 and 11 slightly so. At the higher rate the baseline is overloaded.

Earlier, the same tag and `3f46de7`: 16 nodes, 2.76 GB, new data for each pair, every answer right. Geometric means; loopback includes the client's connection.

| seed | wait, s | loopback, MB | peak, MiB | the whole command with its load, s |
|---|---|---|---|---|
| 1 | 0.040 → 0.033 | 0.81 → 0.53 | 97 → 63 | 33 → 38 |
| 2 | 0.035 → 0.033 | 0.73 → 0.51 | 82 → 65 | 29 → 34 |
| 3 | 0.041 → 0.034 | 0.74 → 0.52 | 89 → 61 | 33 → 38 |

### Before and after passwords, the console and the other clients

`6ca6172` and `30eae7f` in turn, in the same way. Changes to the planner lie between them too. The waits differ by less than the runs do; query 11 went from 17 to 22 ms.

| seed | wait, s | loopback, MB |
|---|---|---|
| 41 | 0.049 → 0.049 | 0.523 → 0.506 |
| 42 | 0.054 → 0.054 | 0.533 → 0.508 |
| 43 | 0.052 → 0.047 | 0.521 → 0.502 |

### From 100 to 1,000 nodes

Only 1 GB, on the busy machine, at 4d151d9. The 22 queries ran three times through one coordinator, and all were right. CPU and bytes
(sent and received) are totals, which include the idle time while DuckDB worked.

| nodes | wait | MB a query | leader: CPU, MB, memory | coordinator: CPU, MB, memory |
|---|---|---|---|---|
| 100 | 0.11 s | 0.9 | 0.9 s, 2.6, 15 MiB | 1.7 s, 5.6, 11 MiB |
| 400 | 0.20 s | 1.9 | 1.3 s, 2.4, 18 MiB | 2.2 s, 11.7, 12 MiB |
| 1,000 | 0.31 s | 3.6 | 4.1 s, 1.0, 25 MiB | 2.8 s, 9.7, 15 MiB |

Growing from 1,000 to 1,112 nodes moved 9.3% of the replicas in 10 s, while loads ran and 29 of 29 queries were right. The peak was 61 MiB.

## What spilling costs a join

    cargo test --release --test cluster -- --ignored --nocapture spilling_cost

It joins a table of over 512 MiB with itself, on one node with two threads, and takes about two minutes. The aim is at most three times
as long with 128 MiB as with 8 GiB. Medians of three, with the same tables and query, on a shared machine whose spill files stayed in the page cache:

| rows | 128 MiB | 8 GiB | ratio | ratio of CPU time |
|---|---|---|---|---|
| 4 million, with 128 bytes of text | 1.37 s | 0.69 s | 2.0 | 2.2 |
| 34 million of two integers, dense keys in order | 1.53 s | 1.02 s | 1.5 | 1.9 |
| the same, shuffled | 1.62 s | 2.19 s | 0.74 | 0.90 |
| the same, with sparse keys | 2.31 s | 6.28 s | 0.37 | 0.54 |

At `d65c3eb` on a virtual machine with a real disk, the first row's ratio was 2.4 (median of nine). At `ee6de77` it was 1.8 and 3.4 on two other machines, and 4.1 in a first median of three.
**So wide rows do not always meet the aim.** The other rows were at most 2.1.

A ratio below one says that the table in memory is too large for the processor's cache, and that one thread builds it (journal 190).
