# Cheaper sums, groups and scans

**Problem.** On 16 nodes of 128 MiB with 2.76 GB, each node has as many rows as one of 400 has at 69 GB. There, Larkspur's operators spent 22% of their CPU in scans, 27% in joins, 18% in aggregations and 25% in exchanges.
In TPC-DS on one node, scans had 42% and aggregations 38%. No function had over 5%.

## What changed

| change | why | its share of the samples before |
|---|---|---|
| Exact sums take 64 bits, under one bound for the whole table, and widen when that is passed | They took 24 bytes, and a check for each row | 7% of Larkspur 01 |
| While the array of [1343](1343-groups-by-codes.md) knows all groups of integer keys, no hash table is built | Each new group was found in the array to be new, and then hashed all the same | about 4% of seven heavy queries |
| A probe looks up only the first of a run of equal keys | An order's lines lie together | 12% of 01 |
| A variance is finished in 128 bits where it fits | It used big integers for each group | a third of TPC-DS 39 |
| A small numeric is hashed without dividing 128 bits, and the range of texts compares words | Both run for the statistics of every write | a fifth of CREATE TABLE AS |
| A few rows of a page with NULLs are found by their ranks | All values were first moved to their rows | 7% of eight scans of TPC-DS |
| An IN list of close integers is a bitmap | Joins hand their few keys to scans as such lists | 6% of those |
| A scan runs first the conditions that drop most, and skips a join's that drops little | Their order was that of the plan | |
| A dictionary's texts become a key's words once for each entry, and stay codes on their way to the merge | They were copied twice more | 14% of five aggregations by texts |

## Gains

The first five rows were built together, and so were the last four: a build took nine minutes on a machine with ten times more work than cores. So each change has only its share above, and no gain of its own.
CPU ms, as the best of two or three. Where there are two figures, the builds took turns twice.

| | before | the first five | and the last four |
|---|---|---|---|
| Larkspur 01 | 407, 422 | 363, 371 | |
| 03 | 704, 718 | 505, 520 | |
| 09 | 430, 475 | 367, 383 | |
| 16, 19 and 20 | | no change | |
| TPC-DS 39 | 861 | 548 | |
| 46 | | 324, 338 | 216, 244 |
| 79 | | 261, 281 | 219, 228 |
| 47 | | 1,029, 1,111 | 914, 997 |
| 67 | | 2,228, 2,362 | 2,057, 2,064 |
| 07, 23 and 38 | | | no change |

On a quiet machine, in three runs in turn, all of Larkspur on those 16 nodes went from 171 to 201 ms to 168 to 174 as a geometric mean, and from 5.1 to 6.1 s to 4.9 to 5.0 in sum. The means overlap.

**Query 01 is still at 38 ns for each input row, where [the roofline](1340-the-cpu-of-a-row.md) is 8.** We expected the runs to speed up every join of orders and lines, and three of those showed nothing.
Our guess is that the cost is the first touch of each cache line, which a run shared already.

## Left

- TPC-DS 04 on eight nodes sends 1.8 million partial sums of quotients, as bytes that are compressed, parsed and written again. Scaled numerics on the wire would mend that.
- TPC-DS 15 tries a threshold whose rows are nearly all NULL, and so make one group where it expected 2,300. Four stages are wasted.
- Many groups are still hashed twice, once in a worker's table and once in the merge, which does run on all workers.
- A scan copies each page out of the page cache, which is 4 to 9% of all samples.
