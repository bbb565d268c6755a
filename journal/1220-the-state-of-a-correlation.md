# The state of a correlation

`corr`, the covariances and the `regr_` aggregates were refused. They need a state that nodes can merge in any order,
and that keeps its digits when the values are large beside their spread, as times and identifiers are.

## Options

1. **Plain sums of x, y, x², y² and xy.** It needs no new aggregate. But the spread is then the difference of two large
   sums, and for values near 10^15 no digit of it is left. Not built.
2. **Three variances,** of x, y and x + y. It needs no new aggregate either, but cancels in the same way when x and y
   differ much in scale. Not built.
3. **Running means,** as the variance of floats has. It is stable, but rounds at every row, so that the mean of a few
   integers need not be PostgreSQL's. Not built.
4. **Sums of distances from the first pair, with Youngs and Cramer's update for the squares and products.** Chosen. The
   sums of integers are exact, a constant has a spread of exactly zero, and the one division depends only on the counts.

Accumulators take one argument. So a function packs y and x into a `bytea` of 16 bytes, which is NULL if either is. The
accumulator tells such a pair from a partial state by its length. FILTER, DISTINCT, grouping sets, spills and window
frames then needed no change. The price is a copy of each pair, which was not measured by itself.

`format()` gained `%I`, positions and widths at the same time, and is measured here too.

## Measured

CPU seconds of three alternating runs over ten million rows, on two nodes of two threads and 2 GiB each. DuckDB had four
threads and its table in memory. The machine was very busy.

| Query | Shardline | DuckDB | Ratio of medians |
|---|---|---|---|
| `corr(y, x)` | 0.30, 0.28, 0.28 | 0.11, 0.10, 0.10 | 2.8 |
| `corr` and `regr_slope` in 100 groups | 0.36, 0.31, 0.30 | 0.17, 0.15, 0.17 | 1.8 |
| `format('%s-%5s', g, k)`, against `printf` | 2.16, 2.27, 2.28 | 2.16, 2.03, 2.10 | 1.1 |
