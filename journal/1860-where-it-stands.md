# Where it stands

**Problem.** The manual still had the figures of b0da9c4. These runs replace them. All are of the code of 7352a4ed, and each was made once. [The benchmarks](../docs/benchmarks.md) have the commands and the main results.

| | b0da9c4 ([1142](1142-where-three-benchmarks-start.md), and outside tests) | now | aim |
|---|---|---|---|
| 400 nodes, 69 GB: the weighted mix's CPU against DuckDB's | 1.50 | **1.21** | 0.6 |
| the same: wait; MB | 1.86; 13.3 | **1.32**; 5.8, or 7.4 on loopback | 0.8; no more |
| the same: the load, through COPY | 13 minutes from one client | 178 s over several | |
| TPC-DS at scale 10: CPU; its worst query | 2.01; 15 | 0.90; 3.8 | 1; 4 |
| Live: joins and transactions a second | 303 and 13 | 1,002 and 200 | 1,000 and 200 |

The two columns are from different machines and days.

**What may flatter us.** During TPC-DS the host withheld 675 CPU seconds beside the 2,316 that were used, and at 2.76 GB 45 beside 255. DuckDB waited 0.091 and 0.047 s there, where older runs imply 0.069 and 0.038.
Against those, our waits are 1.05 and 0.87 times DuckDB's, not 0.79 and 0.70.

**What failed.**
- A load of 17 GB into 400 nodes ended after 79 s with "No majority of the catalog's voters answered". The host withheld 666 CPU seconds beside 1,378, and seven statements had started again without a node whose sync hung.
  That is the second such failure, after the six good loads of 1802, and a third load failed on a stalled disk. Nothing was changed for it. A guess: a leader that is called unwell hands over, and an election needs several slow syncs in a row.
- The harder mix at 69 GB and 24,000 an hour, from a cold start with reuse on, was overloaded. Upkeep moved 4.3 MB for each recurring query, beside their own 22.8. We did not run it without reuse.
  Query 1 alone takes 32 core-seconds and query 16 takes 47, so the first is over a third of the weighted mix. The next limit is the CPU of a row in a colocated join, not the number of nodes.
- Transactions alone reached 520 a second while the host withheld 625 seconds beside 1,055. An earlier build reached 726.
- TPC-H at scale 30 loaded in 193 s, and was stopped after 420 s without a report.

**Live, by the minute.**

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| slowest 1% of joins, s | 0.08 | 0.14 | 0.12 | 0.14 | 0.12 | 0.37 | 0.29 | 0.53 | 0.74 | 0.62 |
| cores | 21.9 | 22.6 | 23.0 | 23.5 | 23.5 | 25.2 | 25.0 | 26.1 | 26.3 | 26.5 |
| thousands of files | 14 | 17 | 19 | 19 | 20 | 28 | 29 | 37 | 34 | 37 |
| the voters' files, GB | 0.6 | 0.6 | 1.0 | 1.0 | 1.1 | 1.8 | 1.8 | 2.1 | 2.1 | 2.1 |

Flushes and compaction run at the lowest priority, so they probably fall behind as the machine fills, which makes each join dearer. That was not confirmed.

**Wrong guess.** We took a slowest 1% of 3.7 s for the adviser's fault, since the run without reuse had 0.38. That run was the second on its cluster, and so had warm indexes.
