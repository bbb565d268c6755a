# Aggregation, sort and windows without DataFusion

**Problem.** DataFusion's whole operators overshoot their pool (journal 002). Would its parts serve? Times are measured as in journal 070,
and are as noisy.

## Group keys: our own
| a sum over 8 million rows, ms | ours (two runs) | DataFusion's `GroupValues` and a bare sum | DuckDB 2.0.1, one thread |
|---|---|---|---|
| 100 integers | 68 | 44 | 73 |
| 2 million integers | 672 to 968 | 740 | 561 |
| two short strings, 144 groups | 177 to 181 | 180 | 286 |

The `GroupValues` figures come from a throwaway program that checks no overflow and emits nothing. We expected our packed words to beat
it on short strings, and they did not: speed is a tie, or a little worse. Memory decided. `GroupValues` grows inside `intern` and tells its
size afterwards. Ours is told its capacity, so each doubling is reserved before it happens, and can be a quarter instead when a doubling is refused.

A group's state is an ordinary value, so merging lanes and merging spilled partitions are the same aggregation again. Even `string_agg`
fits, as a list of entries that is sorted at the end. The 2 million groups took 1,326 ms in 24 MiB, against 754 in the same run with ample memory:
every row was hashed twice, the first time for nothing. Now, after a full table that hardly reduced its rows, the next rows are spilled unhashed.
Side by side, that took 816 and 848 ms against 1,328 and 1,404.

A partial aggregation passes rows on only after its table is full, or has 2 million groups, and has reduced by less than a tenth. Giving
up sooner would save processor time but send more bytes. This was only reasoned about.

## Sort: Arrow's row format, our runs
2 million rows took 384 ms in memory and 381 in 24 MiB (DuckDB: 292). The first 100 took 4 ms (DuckDB: 10), because one comparison of the first
column with the running threshold rules out nearly every row.

## Windows: two stacks over a tape
Only reasoned about: subtracting the rows that leave a frame is wrong for floats and impossible for `min`, and a segment tree needs the
partition in memory. Two stacks need neither, and keeping only one fold for each far block bounds their memory. With the sort, `min` over 2
million rows took 487 ms for frames of 10 rows and 523 for frames of a million (DuckDB: 512 and 6,155). The price is that all rows go onto the
tape first, even when partitions are tiny, and that evaluation uses one lane.

## Can the tests fail?
Six bugs were planted, one at a time. The property tests caught five at once: match flags forgotten between blocks, sides swapped without their
roles, a spill ignored at the end, a block left out of a frame, NULLS FIRST ignored by the threshold. The sixth, a join that reserves half of its rows'
bytes, **passed**: the memory tests compared the allocator's peak with the pool, and the room that operators leave hid it. They now also compare it
with the peak of the reservations. That catches the sixth, and found a real one: top-N copied its best rows unreserved (11.3 MB held, 8.8 reserved).
