# A subquery in a key of a ROLLUP and of a window

**How it showed.** `count(*) OVER (PARTITION BY k > (SELECT avg(k) FROM r)) .. GROUP BY k, ROLLUP (k > (SELECT avg(k) FROM r))` gave partitions of 2, 4 and 4 rows. PostgreSQL has 2, 2 and 6.

**Found by** an independent tester of [928](928-a-subquery-in-a-key-of-a-rollup.md).

**Cause.** A subquery is recognized as a repetition only if an earlier output has it. So a window that was bound first had a copy of its own, which we did not take for the key.

**Fix.** Beside such a key of a grouping set, a window's key that holds any other subquery is refused with 0A000. A first attempt refused the windows that we do recognize, which were the ones that were right.

**Test.** A refusal in `tests/sql/corners.slt`, which was answered before.

**Cost.** A window over a subquery that has nothing to do with the key is refused there too.
