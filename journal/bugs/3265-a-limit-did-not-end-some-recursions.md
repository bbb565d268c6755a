# A LIMIT did not end a recursion under UNION ALL, or beside a volatile subquery

**How it showed.** Both ran on until their timeout or their 10,000th round, where PostgreSQL gives three rows.

**Cause.** The search from a `LIMIT` down to its recursion did not pass a union. And it gave up on any shared result that comes after the recursion, as `(SELECT random())` does.

**Fix.** A `LIMIT` takes no more from one input of a union than it would from that alone, so it is applied to that input, without the sort keys that are constants there.
A later shared result matters only if the rows of each round must be counted, and a scalar subquery keeps every row.

**Left.** A filter beside such a subquery must be counted, and so still does not end the recursion. Nor does a union that reads it twice.

**Test.** `recursive_limits.slt`.
