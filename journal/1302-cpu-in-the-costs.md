# Pricing the work on rows, and grouping where nothing moves

## The problem

Every operator cost one unit a row, whether it grouped by an integer or by seven texts. Aggregation went below a join only for a side that was about to move. So on one node, or beside a
replicated or colocated table, millions of rows were widened first and grouped afterwards, and a many-to-many join made all of its pairs. A join whose sides were on one node stayed there, however large.

## What changed

| Change | Detail |
|---|---|
| Copying has a price | A number is 0.15 of a row's handling, and a text 0.75 and 0.03 a byte. A join pays it for its output. |
| So has grouping | Three times the copying of its keys, for each row and each group, and two rows more for each miss of the cache. These weights are judged from EXPLAIN ANALYZE, and not fitted. |
| A crowded node is a wait | Beyond 262,144 pairs and twice its even share, each pair on the busiest node costs a quarter of a byte. Such a join is also weighed spread out, though its sides are together. |
| A side may be grouped where it is | If that halves it, and the join has over 100,000 rows. |
| Dividing a numeric by a constant may move | It can only overflow, like a product. This alone had kept q04's sums above its customers. |
| Rows move ungrouped only if one key hardly repeats | The product of several keys' counts says nothing: in q38 each customer and day had twelve rows, where one was expected. |

The unit stays one byte on the wire, and its rates are constants. They are not taken from measured links and cores.

## Figures

TPC-DS at scale factor 2, on eight nodes of one thread, on a very busy machine. Each is the lesser of two runs, the builds did not alternate, and they include the estimates of [1301](1301-estimates.md).
A difference under a fifth in one query says nothing.

| Core-seconds | Before | First try | With the guards below, and the last two changes |
|---|---|---|---|
| q04 | 12.2 | 8.6 | 7.2 |
| q11 | 4.0 | 1.8 | 1.8 |
| q38 | 1.73 | 1.82 | 1.14 |
| q99 | 0.26 | 0.16 | 0.13 |
| q82 | 0.035 | 0.144 | as before |
| q35, whose trial is given up | 0.58 | 0.79 | 0.88 |
| All 99, sum | 74.9 | 73.9 | 68.1 |
| Geometric mean | 1 | 1.04 | 0.96 |

Larkspur at 1 GB on 16 nodes moved 0.99 of its bytes, and no query a tenth more. Its CPU was 0.99 and 1.05 in the two runs.

## What failed

- **Grouping below a selective join.** By the costs it was cheap, and q82 took four times as long. A join's runtime filter drops rows in the scan for almost nothing, the costs do not know that, and no filter passes an
  aggregation. A side is now grouped in place only after all filtered relations have joined it, unless the join multiplies its rows. Pricing runtime filters would be the real cure.
- **Weighing the new prices by the busiest node**, as other work is. A gather of 2,000 groups became a shuffle to four nodes and a second gather, for twice the bytes.
- **Pricing the pairs of a hot key as a wait.** It was charged only to a join that is hot on both sides, so the search could dodge it by a worse order, and a query of `tests/sql/fuzzed.slt` ran into its timeout.
  Removed in 3552ca08.
