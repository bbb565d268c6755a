# Groups by codes, and cheaper sums

**Problem.** Aggregation was a fifth of the CPU. Every row's key was turned into words, hashed and compared, even where it was two codes or a month.

## Options

| | |
|---|---|
| Give each text column its own table from text to number, and group by the numbers | Not built. Seven texts of a customer would cost seven inserts for each new group, where they cost one. |
| A second kind of table, an array, which turns into a hash table when a key leaves its range | Not built. Spilling, merging and the output would each need both. |
| **An array in front of the hash table, which only remembers its answers** | Chosen: `aggregate/dense.rs`. |

The array decides nothing about equality, so repeated entries, NULL entries and equal spellings need no thought, and it is simply dropped when a dictionary changes. Columns whose codes
are equal, because they come from one row of a join, count as one digit. Where the digits make too large a number, a hash table of those numbers takes the array's place.

Whether it pays is decided by credit: a row earns 2, clearing four slots costs 1, and a miss costs 4. So keys that are all distinct use it half of the time, and one dictionary for each row group is
still worth it.

## Other changes

| | evidence |
|---|---|
| With few groups, a batch is summed in four 64-bit totals for each group, and all counts share one pass | TPC-H 1 went from 639 to 385 ms with forms and the array, and to 254 with this and the vector unpacking |
| Only the first row of a run of equal keys is looked up | TPC-H 18, from 678 to 490, with the same unpacking |
| The accumulator of the row 32 ahead is prefetched | By itself: 6.2 to 5.6 ns for 200,000 groups, and 19 to 14.6 for four million |
| A worker whose own table reduces nothing hands its rows straight to the merge, while memory is ample. It tries again whenever its groups have doubled | Larkspur 09 went from 345 to 273 ms, and TPC-H 18 from 547 to 445, together with fourfold growth of small tables and the arenas of large nodes |
| Steps are as large as memory allows, and not only as its floor does. Keys are stored a column at a time | Not measured apart |

A partial aggregation already gave up on a table that reduces nothing. It still waits for two million groups, since the rows that it passes on cross the network.

**Prefetching in probes gained nothing**, and is not there. A gather from 32 MB took 7.6 to 8.3 ns without it, and 7.4 to 9.2 with it. Our probes already take one step for all rows at a time, so
their loads overlap by themselves. The 20 against 9 ns of a plain hash table is for a loop with a branch on each row.

**Left.** With many groups, every worker's table is hashed again in the merge. That and its page faults are half of Larkspur's 09, 17 and 21. Tables that workers share by partitions are the next thing to try.
