# A CASE did not guard a view's expression

**Found by** an independent test of queries against PostgreSQL.

**How it showed.** `CASE WHEN ok THEN n END` gave 22P02, where a view's `n` was `s::int`.

**Cause.** The view's column was computed for all rows. PostgreSQL writes it out where it is read.

**Fix.** So does `prepare/branches.rs`, for an expression that can fail and is read in a branch. It does not look into the padded side of a join, nor below a grouping, a LIMIT or a union.

**Test.** `corners.slt`.

**Cost.** Such an expression is computed for each branch that reads it, and after the joins.
