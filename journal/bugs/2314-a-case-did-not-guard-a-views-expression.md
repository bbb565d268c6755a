# A CASE did not guard a view's expression

**Found by** an independent test of queries against PostgreSQL.

**How it showed.** `CASE WHEN ok THEN n END` gave 22P02, where a view's `n` was `s::int`.

**Cause.** The view's column was computed for all rows. PostgreSQL writes it out where it is read.

**Fix.** So does `prepare/branches.rs`, for an expression that can fail and is read in a branch. It does not look into the padded side of a join, nor below a grouping, a LIMIT or a union.

**Test.** `corners.slt`.

**Cost.** Such an expression is computed for each branch that reads it, and after the joins, as in PostgreSQL.
An independent test of the fix summed a rate that a view of 1,000 rows parses from JSON, in a `CASE` over 3 million joined rows. That took 1.0 to 1.5 s in place of 0.03.
