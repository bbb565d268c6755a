# Where plans still lose

## The problem

Stopped stages, searched joins and the rewrites had been built against aims that nobody had then measured. This entry measures them, before and after the changes of
[1741](1741-filters-that-seem-to-drop-nothing.md) and [1742](1742-work-that-was-done-twice.md).

All runs had three cores of a machine with a load of 150 to 800. There, one build's CPU over all of TPC-DS differed by 13% between two runs. Bytes hardly differ.

| Aim | Before | After |
|---|---|---|
| Regret of at most 2 for 99% of 2,000 queries, and 5 for all | Of 128, one over 2 (2.03) | Of 80 others, two over 2. Both were cut off, so 3.71 and 2.74 are lower bounds |
| Twice the bytes at most, with estimates 1,000 times too high | 9 of 128 over, the worst 10 and one cut off | 0 of 80, the worst 1.23 |
| The same on TPC-DS | 10 of 99 over, the worst 10.6 | 2 of 99, the worst 2.6 |
| With estimates 1,000 times too low | 2 of 128 over, the worst 3.1 | 3 of 80, the worst 12 |
| The same on TPC-DS | 4 of 99 over, the worst 35 | the same |
| TPC-DS on 8 nodes at DuckDB's CPU, and no query over 4 times | 1.06, the worst 3.4, at scale factor 3 and not 10 | within the noise; 93 MB moved instead of 111 |
| Joins that were quadratic: ten times the rows in 15 times the CPU | at most 11.8 | at most 11.7 |
| The same 13 queries within twice DuckDB's wait | at most 1.7 | 12 within 1.8, and a moving average at 2.3 |
| 100,000 fuzzed queries agree with PostgreSQL | 5,000 did | 10,000 did |

The regret before is of seeds 101 and 102 with one and two million rows, which the changes were made for. After, it is of seed 203 with a million. Few of these queries take a core-second.
The two worst for low estimates on that seed give 10 and 5.9 on the old build. The first run of the fuzzer ended when a starved cluster could not say whether a CREATE TABLE had committed.

## The causes that are left

| Case | Cause |
|---|---|
| Seed 203, query 2, on both builds | A cycle. The plan makes an expected 950 million pairs and aggregates them, before the join that would have dropped most. |
| Seed 203, query 67 | Unknown. Repeated with new samples, both builds had a regret of 1. |
| Seed 203, query 24, and probably TPC-DS 51, with low estimates | A top-N seems to have too few rows for a trial. What the sure plan then measures of its joins does not reach the trial's copy of them. |
| TPC-DS 44 with low estimates | A point plan fetches 36,000 groups, which is within its limits. |
| TPC-DS 61 with high estimates | Stars are shared before the search, on the first estimates. |
| Sums over both sides of a many-to-many join | Every plan makes all pairs, so the regret is 1. Each side's sums would have to be multiplied by the other's counts. |

Why the stage of [1563](1563-a-calendar-joined-with-itself.md) was not stopped is still not known. A guess from reading: the new plan must cost under 60% of all that is left, and a last exchange that both plans share can be most of that.

In TPC-DS, scans take half of a query's CPU on average. About 15% is outside all operators, and planning is a part of that. A first plan takes 6 ms on average and 25 at most. Its profile is flat, so only fewer searches would help.
