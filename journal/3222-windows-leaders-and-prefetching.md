# A window over a window, the first row of each key, and prefetching

All times are the least of four runs of `EXPLAIN ANALYZE`, with the old and the new build running at the same time on a crowded machine. An operator that had not changed read 195 ms in one and 286 in the other, so they show little.

## A window over a window

Tools find sessions by `lag` and then a running sum, with the same partitions and order. The second window hashed, copied and sorted all rows again, which took a quarter of such a query.

| Option | Verdict |
|---|---|
| Let plans say how their rows are ordered | Not built. It changes the format of plans, for one use |
| **The operator looks at the plan below it** | Chosen (`window/in_order.rs`). Each stream of a window has whole partitions in order, and filters and expressions keep that |

Both windows over 875,000 rows took 335 ms and take 294, while the query's other operators read 10 to 19% more in the new build's run.

## The first row of each key

Rows that had led were checked again by making their keys a second and a third time, and comparing those with the leader's. Now each key that takes the lead gets a serial number, and a row still leads if it has its partition's number.
Only the part of a key beyond its first 16 bytes is stored apart. Over 3 million rows that took 766 ms and takes 667. Its share of the profile fell from 5.7% to 5.2%. Most of the rest is the table of keys.

A million rows on three nodes, nine runs in turn, as least, median and most: with 200,000 keys 223, 303 and 444 ms before, and 169, 281 and 334 after. With 900,000 keys 271, 343 and 664 before, and 225, 380 and 658 after.
So where nearly every row leads, no gain is shown, and an earlier single run read 244 against the old build's 148.

`min` and `max` of texts no longer flatten a dictionary, and prefetch if groups are many. Such an aggregation took 564 ms and takes 515.

## Prefetching in hash tables

Two vector loads in `Buckets::find_each` had 4 to 5% of the samples. The same loops in a program of their own, in nanoseconds a row, as medians of two runs:

| entries | vector loads | plain loads | plain, asked for 48 rows ahead |
|---|---|---|---|
| 60,000, all in the cache | 2.4, 3.4 | 2.2, 3.2 | 2.2, 4.2 |
| 2 million | 27, 33 | 25, 32 | 16, 20 |

Tables of over 32,768 scattered entries now prefetch. In a query such a table shares the cache with the batches, so the limit is set below where this program gains.
