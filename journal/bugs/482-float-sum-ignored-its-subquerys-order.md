# A sum of floats ignored the order of its subquery

**How it showed.** Over 1e20, 1, -1e20 and 1, in that order from a sorted subquery, `sum` gave 0. PostgreSQL gives 1.

**Cause.** An aggregation adds rows as they arrive from many nodes and threads.

**Fix.** Such a sum is computed by a window over each group, in the subquery's order, and the aggregation picks its result. A window's own sum follows that order among peers. For a frame whose start moves and for `DISTINCT`, see [487](487-floats-in-a-moving-frame.md).

**Test.** `tests/sql/ordered_rows.slt`.

**Cost.** The rows of such a sum are shuffled and sorted, and without `GROUP BY` that happens on one node. Not measured. Sums over unsorted rows are as before.
