# Keys that are equal once folded

**How it showed.** Under `GROUP BY k, ROLLUP (k + (1 + 1))`, the output `k + 2` kept its value in the subtotals, where PostgreSQL gives NULL ([928](928-a-subquery-in-a-key-of-a-rollup.md)).
Found by: an independent tester of the clients' fixes.

**Cause.** PostgreSQL folds constants before it looks for keys. We match what was written, and so computed the output from the key `k`.

**Fix.** If some set leaves out a key, `check_folded_keys` folds the keys, and each part of what is computed from them. A part that folds to the same as a key, and does not contain that key as written, is refused with 0A000.
To take it for the key instead would be right only where we fold exactly as PostgreSQL does. Where we fold more, a refusal is safe and a NULL is not.

**Tests.** Three refusals at the end of `tests/sql/corners.slt`, and a key that is repeated as written, which is still answered. The file failed before.

**Cost.** These rare statements are refused, also where the answer was right. Some that got 42803, as in PostgreSQL, now get 0A000. Queries without grouping sets do no more work.

**Left.** A pair that PostgreSQL folds to one expression, and we do not, would still be told apart. None is known.
