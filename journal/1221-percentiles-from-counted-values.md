# Percentiles from counted values

`WITHIN GROUP` and `count(DISTINCT (a, b))` were refused. An exact median has no small state to merge, and yet it must
run on all nodes and within the memory budget, even for a single group.

## Options

1. **A list of each group's values,** and a selection at the end. It should be the fastest in memory. But one group must
   then fit into one node's memory. Not built.
2. **Number all rows with a window.** That spills, but sends every row of a group to one node and sorts it there. Not built.
3. **Count the rows of each value, and rank only the distinct values.** Chosen. The counting is the first step of any
   DISTINCT aggregate, so it is distributed and spills. A window then adds up the counts in order, values of too low a rank
   are blanked, and a plain minimum finds the answer. A mode keeps the values with the greatest count instead. No operator
   is new, and correlated subqueries and grouping sets work as they are.

For DISTINCT over rows, the fields become further keys of that first step, and a constant is counted. Encoding the row as
one value would have needed a second definition of equality, for 1.0 and 1.00 or for a day and 24 hours.

## Measured

CPU seconds over ten million rows, by the method of [entry 1220](1220-the-state-of-a-correlation.md). The machine was very
busy. All answers equal DuckDB's.

| Query | Distinct values | Shardline | DuckDB | Ratio of medians |
|---|---|---|---|---|
| `mode()` | 997 | 0.06, 0.07, 0.06 | 0.09, 0.08, 0.09 | 0.7 |
| `percentile_cont(0.5)` | 50,000 | 0.18, 0.20, 0.22 | 0.24, 0.20, 0.22 | 0.9 |
| `percentile_cont(0.5)` | all | 6.44, 6.25, 6.78 | 0.16, 0.13, 0.12 | **50** |
| `percentile_disc(0.95)` in 100 groups | all | 7.38, 7.36, 6.72 | 0.21, 0.20, 0.25 | **35** |
| `count(DISTINCT (g, k))` | 99,700 | 0.40, 0.34, 0.34 | 0.33, 0.34, 0.32 | 1.0 |
| `count(DISTINCT (g, y))` | all | 3.80, 3.20, 3.47 | 0.67, 0.59, 0.73 | **5.2** |

The aim was three times DuckDB's CPU. It is met where values repeat, as prices and durations do, and missed by far where
all differ. There the counting shrinks nothing, and a full sort follows where a selection would do.

What might close the gap, untried: count by the leading bits of the value first, find the bucket that holds the wanted
rank, and rank only that bucket's values in a second pass.
