# No rollups for dashboards under a stream of commits

**The problem.** On the live workload the adviser made things worse. Dashboards of 0.025 core-seconds recur so often that they soon paid for four rollups, of up to 2.6 million rows.
Three were never read: with 20 commits a second their difference is never empty, and reading that costs more than the query. But each had been built, was refreshed, and was tried in every plan.

**The wrong guess** was that the balance would do, by dropping them. It would, but only after three times the price of each had been spent.

**The change.** The leader samples each second whether the tables that statements name have been written. That gives the share of the time for which a derived table would lag.
A proposal's saving is reduced by that share times a guess at what the difference costs: 2 ms on each node, and 10 ns for each row that the changes are joined with. Less than a fifth is not worth building.
A costly join still gets its rollup under a stream, and one load a minute changes little.

16 nodes, 1.1 GB, asked for 60 joins and 20 commits a second. These are single runs on a busy machine, and the last has a later build in other respects too.

| | CPU seconds a minute | tables built | core-seconds for those, in two minutes |
|---|---|---|---|
| reuse off | 163 | | |
| before | 170 | 4 rollups, and a fifth build | 22 |
| after | 142 | one copy of 3,000 rows | under 1 |

The last column is the sound one.
