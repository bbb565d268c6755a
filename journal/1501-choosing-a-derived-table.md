# Choosing between a derived table and its base tables

## The problem

A rollup that is up to date nearly always wins. With a difference it may cost five times as much as the base tables, since each changed table adds a term that joins all others.

## Options

| option | |
|---|---|
| Offer the derived table as a plan for a set of relations, inside the search | The search would need a second meaning for every column above it, and held results of one meaning are useless to the other. Not built |
| **Rewrite the query, and plan both** | The search, the stages, point plans and the validator needed no change. The choice is made once, and no later stage revisits it |

## Measurements

24 nodes, 1.6 GB, fresh literals, on a busy machine. The planner and the executor were barely optimised, so fixed costs are too high. Figures are CPU milliseconds of all nodes, as medians of three alternating runs.
"Behind" is after one load with corrections in facts and dimensions. A lookup of one order, which is the floor for any query, took 16. Each refresh was measured once.

| query | base tables | up to date | behind, forced | behind, by cost | refresh |
|---|---|---|---|---|---|
| 01 | 495 | 20 | 107 | 123 | 248 |
| 03 | 770 | 50 | 235 | 222 | 299 |
| 04 | 255 | 35 | 432 | 301, declined | 653 |
| 05 | 345 | 32 | 239 | 223 | 416 |
| 06 | 126 | 16 | 337 | 146, declined | 524 |
| 07 | 324 | 28 | 245 | 263 | 366 |
| 08 | 524 | 23 | 148 | 142 | 335 |
| 10 | 427 | 21 | 2,106 | 463, declined | 2,154 |
| 12 | 357 | 16 | 106 | 112 | 216 |
| 14 | 746 | 29 | 488 | 481 | 582 |
| 15 | 1,006 | 67 | 468 | 510 | 589 |
| 16 | 670 | 18 | 1,437 | 677, declined | 1,983 |
| 19 | 976 | 455 | 498 | 529 | 179 |
| 20 | 611 | 15 | 551 | 677 | 1,002 |
| 21 | 365 | 172 | 215 | 239 | 151 |

Worse runs were mostly within a third of these. One of query 03 took 1,386 while up to date, for a reason that was not traced.

## What each step gained

| step | before | after |
|---|---|---|
| A rollup whose plan is negligible is taken without planning the base tables | query 10: 120 ms, query 20: 124 | 21 and 15 |
| Each scan that a difference adds costs 800 for each node. Where that alone loses, the rewrite is not planned | query 10, behind and declined: 771 | 463 |
| Stored rows are no longer netted before the joins above them, unless something there is not linear | query 19: 707, of which 435 grouped rows that were already groups | 455 |
| Literal rows may reduce the other side of a semi join | query 16, behind: 3,768 | 1,437 |

The last was a gap in every plan. A held side of up to 128 rows comes back as literals, which count as replicated, and a replicated side never reduced anything. So 17 rows had a fact shuffled, and 274 rows did not.

## Wrong guesses

- That differences would lose because costs ignore runtime filters. They lose through the number of their scans: each takes a node about 0.3 ms, however few rows it has.
- That netting first is free, since an early aggregation is wanted anyway. It is not where the rollup is read by all of its keys.

## What is left

A difference wakes every node, and is computed anew by each reader. So under a stream of small commits a rollup seldom wins, and a copy never beats a point plan, which cannot read changes.
One scan for both added and deleted rows would save one scan in each term. The two terms of an attached side find the same affected rows twice.
