# Dense groups stay dense

**Problem.** Summing 3.5 million orders by 260,000 customers took 125 ns a row on nodes of eight threads, although the ids have no gaps. Each worker sees a customer about once, so nearly every row is merged again.

| cause | change | gain by itself ([1720](1720-a-flat-profile.md)) |
|---|---|---|
| The merge's partitions were chosen by hash, so each had a thin sample of the range, and hashed it | They are ranges of the widest key, if all keys are integers with at most eight slots for each group (`aggregate/key_ranges.rs`) | 10% of that query |
| A worker hashed its first five batches, until it had earned its array | The first array costs a quarter, once two batches agree on its range | within the noise |
| One NULL key made a table hash every new group | With a key of one word, NULL's code is known, and stands unless a value has the same | not measured apart |
| Sums by date updated one place row after row, since the table had too many groups to count as few | Only the groups of the batch count, and long runs are summed by vectors | within the noise |

With all of 1720, that query went from 554 to 433 ms in one pair of runs. TPC-H 18, which has 15 million groups, went from 10.9 to 7.8 s of CPU on a quiet machine.

Ranges are chosen once all workers have read their rows, and only if no row has been assigned by its hash before, as a spill does.

## What failed

A small input with unique keys is hashed twice, since each worker gives up on its own table only after 16,000 groups. In d985beb7 a worker judged by its first 1,024 rows instead. That gained 0.2%, and was removed.
It also broke an unwritten assumption: that rows are kept for the merge only when there are too many groups for one worker to merge alone. Whoever lowers that trial must send all groups to their hashed partitions once any row is kept.
