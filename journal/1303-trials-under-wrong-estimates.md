# A top-N under wrong estimates, and the cost of planning it

## The problem

[Journal 1124](1124-regret.md) found 10 to 194 times the bytes with estimates that were 1,000 times off, always for a top-N, and guessed that its trial with a threshold was lost.
The trial, the sure plan and their plans with late columns are separate copies of the joins. What one measured, the others never heard.

## What changed

1. The rows that a held or sampled scan's filter keeps count for every copy of that scan.
2. A trial's scan has the rows of the query's own scan, times the threshold's rank in the sample. That share is known by construction. It also means that `estimate_scale` no longer multiplies it, so a part of the
   gain below is that the setting misleads less.
3. A trial's chance falls with the square of its expected shortfall, in place of being all or nothing. One that has nearly been paid for is not given up for a small one.
4. A graph whose inputs have the same sizes as in an earlier search prices only the orders that won then.

| `bench regret --seed 31 --rows 1000000`, one run each | Before 1, 2 and 4 | After |
|---|---|---|
| Query 19, bytes with estimates 1,000 times too high | 48.9 | 0.96 |
| Query 17, too low and too high | 2.8 and 2.8 | 1.0 and 1.0 |
| Query 8, too high | 2.6 | 2.5 |
| Query 17, core-seconds | 0.27 | 0.12 |
| Query 8, core-seconds | 0.22 to 0.32 | 0.22 |

These are the queries that the changes were made for, and the later build also has a cheaper executor. No other seed has been run since, so the gain of 4 alone is unknown.

Query 8 is the open case. Its operators take 30 ms, and `adaptive = off` takes a third of its CPU, so the rest is probably planning: three copies of eight tables, after each of three stages.
The guess that 4 would mend it was wrong. Through 1, a measurement changes the sizes in all copies.

## The harness

It gained filters on a column that follows from a key, groups over several aliases, and `--binary`. So a seed gives other queries than in 1124.
Before 1, 2 and 4, the 20 queries of seed 31 had a regret of at most 1.14, and by CPU alone of at most 3.26. Their 236 finished plans agreed. Only three took a core-second, so this says little of heavy joins.
It still makes no outer joins, subqueries or ranges.
