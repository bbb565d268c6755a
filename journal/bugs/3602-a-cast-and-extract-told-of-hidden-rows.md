# A cast and extract told of hidden rows

**Found by** an independent test of rights.

**How it showed.** A reader of a view found a hidden salary in 20 queries, from the error of a cast to `numeric(2, 0)`, or of `extract` of an infinite date. Plain queries failed for rows that were not in the view.

**Cause.** The planner moved both below the view's conditions. The cast counted as a widening, which the second attempt did not pin, and `extract` is declared unable to fail.

**Fix.** [Barriers](../3600-a-barrier-that-stands-only-after-an-error.md), for views and policies. Without a view, the second attempt now pins such a cast too.

**Test.** `rights::hidden_rows` calls every built-in and every cast on extreme values. `rights::twins` compares two clusters that differ only in what is hidden.

**Cost.** A true error in a query on a view is found twice.
