# Conditions that can fail run at the scan

**Problem.** [063](063-conditions-that-can-fail.md) kept whatever can fail above the joins. That turned out to be 21 of 72 everyday filters: `extract`, casts, `abs`, `to_char`, `day + 7`.
An independent test saw them move 70 to 800 times the bytes of the same filter in a subquery. A table's own filter also came after the cast of its join key, which gave a needless error.

Simply moving them down is wrong. The query would fail on a row that a join drops, and the error would quote a row that a view hides.

## Options

| Option | Consequence |
|---|---|
| Declare more functions unable to fail | True of `extract(hour ..)`, but never of a cast or a division. |
| A copy at the scan that keeps a row which fails, and the condition again above the joins | Right in one attempt. But the filter's columns travel through every join, and a filter above the joins stops early aggregation and splits the graph of joins. |
| The same, carrying only an error column | Fewer bytes, and the other costs stay. |
| **Move it like any other. If a row fails, start again with the copy** | Chosen. Clean data gets exactly the plan of a filter that cannot fail. Dirty data pays for an attempt that ends at its first bad row. |

The first attempt's error is `22S01` with a fixed text, so it tells nothing even if it should ever reach a client. Only the operands of comparisons are marked, so keys, ranges and alternatives are still seen:
`FROM a, b, c WHERE a.ref::int = b.id` now has a key whatever the order of the tables. A statement that reads a client's rows cannot start again, and uses the copy from the start.

## Figures

Four nodes of one thread, 1 million orders and 2 million items. Core-seconds are the least and the most of three runs on a busy machine.

| Filter | Before | Now | In a subquery, before |
|---|---|---|---|
| `extract(hour ..) = 3 AND extract(dow ..) = 0` | 1.4 MB, 0.28-0.33 | 20.5 KB, 0.06-0.12 | 20.5 KB |
| `store::int = 42` | 2.4 MB, 0.41-0.47 | 2.8 KB, 0.07-0.08 | 2.9 KB |
| `day + 1 = ..` | 687 KB, 0.20-0.24 | 1.8 KB, 0.00-0.07 | 1.9 KB |

With rows that fail and have no partner. All of them have to move, and the figures include the first attempt.

| `text::int < 100` fails for | Before | Now |
|---|---|---|
| no row | 5.4 MB, 0.49-0.62 | 3.3 KB, 0.07-0.09 |
| one row | 5.4 MB, 0.56-0.62 | 5.1 KB, 0.10 |
| a tenth | 5.4 MB, 0.60-0.92 | 275 KB, 0.35-0.38 |
| half | 5.4 MB, 0.67-0.86 | 614 KB, 0.36-0.40 |

## The kernel

A kernel stops at its first bad row. Finding all of them by running it on smaller and smaller runs is linear, but costs about 3 microseconds for each bad row:
`1000 / numeric`, with half of the divisors zero, took 1.6 to 1.9 core-seconds that way, against 0.55 to 0.80 with no early filter at all.
So the loops of fixed-width values, of casts from text, of long numerics and of all one-row functions can give NULL for a bad row and go on. They ask for that only when a row fails, so clean data pays nothing. Runs remain for the few other kernels.

The loop of long numerics was changed after that measurement, and has not been timed again.

## Overflow

063 let arithmetic move, and accepted an overflow in a row that a join would drop. That is also a leak: `WHERE note = 'guess' AND id * 2147483647 > 0` fails exactly if the view hides such a row.
Now an overflow in a query that has such a condition, and a join, a grouping or a window, also starts it again, and the second attempt keeps all arithmetic where it was written. A true overflow is then found twice.

## What it costs

- A statement whose filter really fails takes two attempts, and so up to twice as long to report its error.
- A recurring query on dirty data makes its failed first attempt every time. Nothing remembers it.
- An error that another expression would have raised, for a row that the filter now drops first, is no longer raised. PostgreSQL does the same.
