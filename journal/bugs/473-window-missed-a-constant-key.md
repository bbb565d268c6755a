# A window missed the constant key of a grouping set

**How it showed.** After [470](470-small-wrong-answers.md), `SELECT 1 + 1 AS two, rank() OVER (ORDER BY 1 + 1) .. GROUP BY ROLLUP (two)` gave both rows rank 1.
And `SELECT DISTINCT 1 + 1 .. ORDER BY 1 + 1` failed with 42P10 beside any `ROLLUP`.

**Cause.** A constant key stood only for its own output. In PostgreSQL a window's whole key means it too, and is NULL where the set leaves it out.

**Fix.** A window's key is matched with the grouping keys. If the constant is not selected, the query is refused (0A000).
Under `DISTINCT`, a constant sort key means the output that has it.

**Test.** `tests/sql/corners.slt`.

**Cost.** That refusal.
