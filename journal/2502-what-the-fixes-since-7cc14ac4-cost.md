# What the fixes since 7cc14ac4 cost

**Question.** The bugs from 2000 to 2255 added checks to binding, commits and loads. What do they cost together?

`7cc14ac4` and `2c573293` ran in turn, three times each, on 32 cores that did nothing else. Every answer was right.

```sh
shardline bench --nodes 400 --memory 128MiB --gb 17 --variants 1 --dir D
shardline bench --workload live --nodes 16 --memory 4GiB --domains 3 --gb 0.5 --seed 7 --joins 0 --per-hour 0 --checks 0 --commits 2000 --seconds 10
```

| | `7cc14ac4` | `2c573293` |
|---|---|---|
| 400 nodes: the load, s | 79, 101, 109 | 86, 88, 116 |
| a join's wait, ms | 167, 135, 192 | 118, 145, 151 |
| its CPU, s | 3.2, 2.5, 3.7 | 2.2, 2.9, 3.0 |
| its MB | 3.34, 3.36, 3.28 | 3.38, 3.29, 3.27 |
| 16 nodes in overload: transactions a second | 793, 696, 748 | 745, 721, 764 |

Each median lies within the older build's range, so no cost shows. These runs do not cover the later fixes, whose entries name their own costs.
