# Padding raised an error for a hidden row

**How it showed.** A view's reader asked for `length(lpad('a', n)) > 3`, and got 54000 exactly if a row that the view's join hides had a large `n`. With a `CASE` that reads hidden text bit by bit.
It was the only leak left in 1,122 tries of an independent test, after [2683](../2683-conditions-that-can-fail-run-at-the-scan.md) had closed that of overflows. Row policies held.

**Cause.** `lpad` and `rpad` were declared unable to fail, so the planner moved them below the join. They fail when a value would pass the node's limit.

**Fix.** They can fail unless their width is a constant of at most 4,096. The test is `a_row_fails_only_if_it_gets_to_the_filter`.

**Left.** `replace` and `||` leaked in the same way, until [2960](2960-a-long-value-told-of-a-hidden-row.md).
