# EXPLAIN told of the rows that a view hides

**Found by** an independent test of rights. The estimates' part was a known issue.

**How it showed.** A role with SELECT on a view alone guessed a value of a hidden row. The scan's count in `EXPLAIN ANALYZE` was 1 for a right guess and 0 for a wrong one. Estimates, `profile` and `bytes_moved` differed too.

**Cause.** The reader's condition runs at the scan, below the view's own, and every figure of the scan was shown.

**Fix.** A statement is *concealed* if it reads, through a view or a partition, a table that its role could not read whole by itself (`access::reads_hidden_rows`).
EXPLAIN then gives one line that says so. `shardline.queries` and `shardline.history` show its profile and figures only to admins.

| Other option | Why not |
|---|---|
| Show the plan without figures | The order of joins, a broadcast and a point plan all follow from the estimates. |
| Keep the reader's conditions above the view | Every dashboard on a view would move whole tables. |

**Left as it is.** How long a statement takes can still depend on hidden rows, as it does under a row policy.

**Test.** `rights::other_names::a_reader_learns_nothing_of_rows_that_a_view_leaves_out`, which was expected to fail.

**Cost.** Such a reader needs an admin to look at a slow query's plan.
