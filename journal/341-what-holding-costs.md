# What it costs to hold under hostile clients and new faults

**Question.** Charging every allocation, two more groups of threads, probes, incarnations and a catalog on disk each looked cheap alone, on a busy machine. What do they cost together?

`59cfdd3` and `c169abc` ran in turn, three times each, on a quiet machine of 32 cores. Every answer was checked and right. The later commits of the same day were not timed.

```sh
shardline bench --nodes 16 --memory 128MiB --gb 2.76 --seed 1
shardline bench --nodes 16 --memory 128MiB --gb 2.76 --seed 1 --per-hour 150000 --seconds 40 --calm
shardline cluster up --nodes 400 --memory 128MiB --threads 1 --dir D    # then one table of 100,000 rows
```

| | `59cfdd3` | `c169abc` | ratio of medians |
|---|---|---|---|
| each query alone: wait, ms | 34, 34, 33 | 35, 38, 31 | 1.03 |
| CPU, s | 0.279, 0.291, 0.267 | 0.296, 0.321, 0.278 | 1.06 |
| bytes moved, MB | 0.373, 0.380, 0.371 | 0.371, 0.369, 0.375 | 0.99 |
| the mix: median of short queries, ms | 33, 34, 32 | 38, 35, 47 | 1.15 |
| slowest 1% of short ones, ms | 180, 191, 178 | 209, 166, 306 | 1.16 |
| of medium ones | 271, 300, 279 | 337, 236, 434 | 1.21 |
| of heavy ones | 243, 284, 251 | 308, 244, 442 | 1.23 |
| CPU for each query, s | 0.30, 0.32, 0.30 | 0.34, 0.32, 0.36 | 1.13 |
| 400 nodes: an idle node's CPU, % of a core | 0.075, 0.080, 0.073 | 0.117, 0.115, 0.099 | 1.53 |
| its bytes a second | 92, 91, 91 | 91, 91, 92 | 1.00 |
| a count of the table, ms | 14.0, 14.3, 13.0 | 15.8, 15.6, 15.1 | 1.12 |
| the largest node, MiB | 12.3, 13.5, 13.6 | 15.5, 14.7, 15.8 | 1.15 |
| a restart of all nodes, s | 2.7, 3.1, 3.1 | 3.1, 3.1, 3.3 | 1.02 |

The new code's third run waited 40 s for the host's cores, where the others waited 4 to 6, so its figures for the mix are probably too high.

Bytes did not change. A query costs 6 to 13% more CPU, and the median wait under load rose in every run. Three runs do not settle the slowest 1%.
We did not profile the difference. For the idle cost we suspect the probes, which wake each pool of threads and sync a file every two seconds.

**Why we accept it.** Each of these mechanisms closes a way to lose a write, pass the budget or stall the cluster. One scheduler in the place of the pools would remove most of the wake-ups (reasoned).
