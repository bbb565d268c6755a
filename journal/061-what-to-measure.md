# Which results to hold and measure

**Problem.** A stage costs a round trip over all nodes, and holding a fact table costs its size. But a wrong estimate can cost
hundreds of times a query's bytes. `estimate_scale` makes every filtered scan's estimate wrong on purpose.

Larkspur, 16 nodes, 2.76 GB, bytes on loopback, geometric mean of the 22 queries, single runs. All answers were right.

| What is measured | true estimates | 400 times too low | 400 times too high |
|---|---|---|---|
| nothing (`adaptive = off`, which also rules out reductions) | 0.67 MB | 1.25 MB | |
| every broadcast, and the smaller side of a shuffle that is expected to be dear (`d347bf7`) | 0.50 | 1.07 | 0.53 |
| also a shuffled side in which a filter is thought to keep under 1 row in 20 of a large table (`544dc54`) | 0.49 | 0.57 | |
| **also if the filter is on a small table that is joined to a large one** (`7e1a2ba`) | **0.49** | **0.51** | **0.53** |

Without measuring, and 400 times too low, query 15 moves 469 MB. With it, 2.5 MB. The worst query is now query 20 with estimates
too high, at 2.2 times its best.

**The wrong guess** was that only broadcasts are dangerous. A fact table that looks tiny is not broadcast: it is *shuffled* to its
dimension, which looks cheaper still, so nothing was measured and query 12 moved 5.1 MB instead of 0.34. In query 10 the filter
at fault was on the replicated calendar, which never moves at all.

Also decided, by reasoning only:
- An unfiltered table is not held, since the catalog has counted its rows.
- A hold that has crossed no exchange gives up at a cap, and its table is then priced as if the filter kept everything. One that
  has crossed an exchange has no cap, because giving up would waste those bytes.
- Sketches are asked for only where statistics are silent, since every node pays for them in its report.
- Up to 128 rows come back with the measurement. They go out again as literals and as IN lists, which prune shards.

**Not done** then, and done since (entry 162). The large side is never run on a few shards to learn its size, so an estimate that is too high stays so.
