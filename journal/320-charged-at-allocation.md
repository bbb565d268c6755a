# Memory is charged where it is allocated

**Problem.** Entries [111](111-holding-the-budget.md) and [112](112-statements-that-grow.md) gave each source of growth a limit of its own, and outside tests found the next five.
The backstop looked only between batches, and canceled by what was *reserved*, which these statements hardly were. Peaks in MiB, on nodes of 128:

| statement | at `59cfdd3` | now |
|---|---|---|
| a regular expression of 1,500 groups | 282, and it stayed | 12, answered |
| patterns of two million characters | 745 | 14, answered or refused |
| 800 sliding frames | 394, or 119 and canceled | 22, answered |
| a sort of values of 2 MB | 145, canceled | 110, answered |
| 60 joins of values of 2 MB | 349, canceled | 90, refused |
| ANALYZE of 1,600 columns | 154 | 113, answered |

The old figures are from two threads, and the new ones from eight.

## Whose memory is it? (reasoned)

| Option | |
|---|---|
| A tag in every allocation | Exact. But two more bytes push every size of a power of two into the next class, and each free on another thread needs an atomic. |
| A table of large allocations by address | Exact for those, and blind to the many small ones of planning. |
| An arena for each statement | The thread's cache mixes arenas, or must be flushed at every switch of tasks. |
| **Count on the thread, and charge the statement when its turn ends** | One addition for each allocation. It is wrong where memory crosses threads outside the statement, so exchanges hand frames over by hand. |

The count only chooses the victim and limits planning. The promise rests on the kernel's figure, so an error in the count cannot break it.

## Many threads at once

Checks alone are too late: 8 threads in each of three pools can all take a step of 6 MB after the same look (reasoned). An allocator can neither fail nor unwind, but it can *wait*.
So a thread asks before every 256 KiB of growth, and what it is granted counts until it has been touched. With no room at 92% it is let through alone, and its statement fails at the next check.
A step that is known to be large, such as copying a batch of one enormous row, asks first and fails before it allocates. The largest statement is now canceled at 88%, so that it goes before an innocent one meets the ceiling.

This replaced the estimate of a stage's operators and columns, the guess at how often a plan is copied, and the reading of jemalloc's counters. The limit on one value stays, since it makes operators
take fewer rows, and so does planning's quarter of the budget, since it gives the same error on an idle node and a busy one.

## What failed

24 clients ran the joins of long values at once, on eight threads.

- The first version had no asking ahead, and reached 126 MiB with *one* client: a row of 38 MB is copied in one call.
- With it, the crowd reached 127, and once failed its test. We guessed that waiting threads ran out of patience together, and made them go one at a time. That was a real hole, but the crowd still reached 137.
- The cause was a buffer for spilling that was allocated, left untouched across a check, and then filled. It was no longer promised and not yet resident. With that mended, twelve crowds reached 107 to 120.
  The same can happen to the spare half of any vector. We know no other that is large, and nothing rules one out.
- The fuzzer selected one long column 1,494 times and reached 1,536 MiB. The answer's last copy ran after the last check.

Wide windows and sorts are answered, not only refused, because their blocks and fan-in now shrink. Smaller blocks first made 800 frames take over 20 s, since each call read the whole block from disk for its one column.
Calls now share the last four blocks, and it took 19 s with eight threads on an overloaded machine, and later 4 s with two. ANALYZE had every lane decode a row group of up to 50 MB. Lanes now take turns at such groups.

## Cost

The share of all samples that fell in the allocator's entry points and the checks, by `perf`, on three nodes:

| | before | after |
|---|---|---|
| a count of 1,000 rows | 0.3% | 1.0% |
| a shuffle join of 1.5 million rows | 0.1% | 0.3% |
| a grouping that allocates two strings for each row | 2.6% | 4.9% |
| a regular expression on each row | 0.1% | 0.5% |

Checks that were inlined are not in these figures. Whole CPU times varied by a fifth from run to run on that busy machine, which hides any such difference.

## What is not covered

Upkeep, the catalog and the transport work for no statement, and never ask. A thread that waits for room does not hear a cancel, and under the worst crowding may wait half a second for each thread before it.
