# A LIMIT waited for every side of a UNION ALL

**Found by** a test of the fix of 2004, before it was released.

**How it showed.** `a UNION ALL b LIMIT 10` timed out if `b` was costly, and failed if `b` did.

**Cause.** To prefer earlier sides, the LIMIT became a top-N, which reads all of its input.

**Fix.** It does so only if each later side cannot fail and costs one scan at most. Otherwise it takes the rows that come first, as before.

**Test.** `union_order.slt`.
