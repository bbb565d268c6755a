# Rows sent without credit

**How it showed.** A `UNION ALL` of 280 subqueries on 16 nodes of 128 MiB took the coordinator to 244.

**Cause.** Each exchange could send its receiver a megabyte unasked. All senders of a stage start at once, while a union reads its inputs in turn.

**Fix.** All exchanges of an attempt share 4 MiB for each receiver. Beyond that a sender asks first, and spills while it waits. The same query now peaks at 58 MiB.

**Test.** `exchange::credit::tests::the_exchanges_of_an_attempt_share_one_allowance`.

**Cost.** A query with many exchanges pays an ask and a grant for each further pair of nodes. No message changed.

**What is left.** The allowance is for each attempt, so only the number of admission tickets bounds its sum over all queries.
