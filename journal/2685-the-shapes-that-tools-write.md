# The shapes that tools write

**Problem.** An independent test with SQL as dbt and BI tools write it found statements that grow with the square of their rows, and others that repeat their work.

Figures are core-seconds and bytes on four nodes of one thread, on a busy machine. A range is of three runs, and a single figure is one run. The old and the new build did not alternate, and each shape was run at one size only.

| Shape | What is done | Before | Now |
|---|---|---|---|
| `DELETE .. USING`, 500 partners for each row | A semi join, and no window | cancelled at 10 s | 0.04 |
| Removing duplicates by a self join | The same | 0.25 | 0.06 |
| `UPDATE .. FROM` on a key and an inequality | The join stops at its nearest match | 1.85, 2.2 MB | 0.69, 2.8 MB |
| `UPDATE .. FROM` on a unique key | One row of each key is chosen before the join | 0.34 | 0.38 |
| `EXISTS` and `NOT EXISTS` with `<>` | Each key's least and greatest value | 1.48 and 5.49 | at most 0.02 |
| A range behind `NOT` | De Morgan's laws | cancelled at 10 s | 0.03-0.04 |
| `= ANY (ARRAY(SELECT ..))` | It is bound as `IN` | cancelled at 10 s | at most 0.02 |
| 17 and 50 distinct counts | Arguments that are alike share one aggregation | 0.66-0.74 and 8.8 | 0.09-0.16 and 0.30-0.37 |
| 12 distinct counts over a join | The join is held, and read for each | 0.49-0.56, 1.8 MB | 0.06-0.09, 254 KB |
| Five uses of a computed column | A `Map` computes common parts once | 4.08-4.32 | 0.95-1.02 |
| `CUBE` with a distinct count | Repeated values go before the rows are repeated | 0.54-0.63, 1.8 MB | 0.14-0.16, 453 KB |
| The same with `ROLLUP`, where no value repeats | | 0.56-0.65, 2.1 MB | 0.42-0.52, 997 KB |
| The same with two distinct counts | | 1.27-1.37, 4.1 MB | 1.14-1.18, 3.6 MB |
| One key, joined to a `UNION ALL` of joins | Learned keys pass into a graph of joins | 2.4 MB | 2.5 KB |
| One key, joined to a view that groups a join | The same | 1.2 MB | 2.0 KB |
| Such a view, named twice | It is computed once | 0.22-0.24, 3.3 MB | 0.12-0.14, 1.6 MB |

An anti join of 312,000 rows of 260 bytes, which now sends its keys first, moves 4.1 MB. The old build was not run on it. `LEFT JOIN .. IS NULL` becomes an anti join, and moves what `NOT EXISTS` does.

## Wrong guesses

- The first `ROLLUP` with a distinct count was worse than before where no value repeats: 0.94-1.17 and 3.2 MB. The union that adds the empty set's row lost the partitioning by the counted column, so the rows moved twice. A small input of a union may now follow any key of its first input.
- The partners of a key such as `id % 5` were estimated from `id`, which is unique. Such an `UPDATE` kept its pairs, and was still cancelled at 10 s. A computed key now counts as repeating. That change has not been timed.

## Not done

- A running `bit_or` is still quadratic. It needs an aggregate of its own in the operators.
- Only equal groupings are shared, and only if one place needs all of their groups. Otherwise a join's keys may spare more than sharing would.
