# A subquery in a key of a ROLLUP

**How it showed.** `SELECT k > (SELECT avg(k) FROM r) .. GROUP BY ROLLUP (1) HAVING (k > (SELECT avg(k) FROM r)) IS NOT NULL` dropped the total, which PostgreSQL keeps.
Found by: an independent tester of the clients' fixes.

**Cause.** We take each repetition for the key. PostgreSQL's answers show that it does so only for one output and for sort keys, and computes any other anew, from some row of the group.

**Fix.** Such a repetition is refused with 0A000, if some set leaves out the key or a column that it reads (`check_subquery_keys`).

**Tests.** Four refusals in `tests/sql/corners.slt`, and the usual form, which is still answered. The file failed before.

**Cost.** These rare statements are refused, also where their data made the answer right.

**Still open.** A key with a subquery is recognized in `HAVING` only if the select list has that subquery too. Otherwise the statement gets 42803. That is in `tests/known_oddities.rs`, and was not attempted.
Keys that are equal only after folding were mended in [929](929-keys-that-are-equal-once-folded.md).
