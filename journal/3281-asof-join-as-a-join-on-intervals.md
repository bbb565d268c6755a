# ASOF JOIN is a join on intervals

**Problem.** Each left row wants the one nearest right row. A join on the inequality that then keeps the best pair is quadratic within a key.

| option | |
|---|---|
| A union of both sides, and a window that carries the last right row forward | It shuffles and sorts the left side, which is usually the large one, with all columns of both. Not built. |
| The correlated subquery with ORDER BY and LIMIT 1, which the planner already handles | It needs a lateral join for several columns. Measured below, for one. |
| **`lead(time)` on the right side, and a join on `time <= t < next`** | Chosen. The join operator already searches intervals through an index, and the planner can move either side. No operator or format is new. |

Of right rows with one time, all but one get an empty interval, so no left row is doubled. The last row of a key has no end, and is found on a second access path.

CPU seconds on three nodes of 512 MiB, one run each, on a crowded machine. Both sides have n rows, and half of them have one key. The subquery gave the same sums.

| n | inner | LEFT | no key | the subquery |
|---|---|---|---|---|
| 100,000 | 0.18 | 0.16 | 0.35 | 0.17 |
| 400,000 | 0.54 | 0.40 | 1.06 | 0.56 |
| 1,600,000 | 3.21 | 2.08 | 4.17 | 3.21 |

Sixteen times the rows cost 12 to 18 times the CPU. It is no faster than the subquery in this shape.

**Left open.** The planner does not know that the intervals are disjoint. It estimated 32 billion rows where there were 1.6 million, and at most as many as the left side has are possible.
That changes no answer, but may lead to a poor order for further joins.
