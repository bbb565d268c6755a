# A subquery in a key of a ROLLUP and of a window

**How it showed.** `count(*) OVER (PARTITION BY k > (SELECT avg(k) FROM r)) .. GROUP BY k, ROLLUP (k > (SELECT avg(k) FROM r))` gave partitions of 2, 4 and 4 rows. PostgreSQL has 2, 2 and 6.

**Found by** an independent tester of [928](928-a-subquery-in-a-key-of-a-rollup.md).

**Cause.** That fix took every window's key for a sort key. PostgreSQL computes it anew unless an earlier output is the same key.

**Fix.** A window's key counts as a repetition, and is refused with 0A000 like the others.

**Test.** A refusal in `tests/sql/corners.slt`, which was answered before.

**Cost.** It is also refused where an earlier output made the answer right.
