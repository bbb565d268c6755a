# UNDROP set a shared sequence back

**Found by** an independent test of the fixes to UNDROP.

**Symptom.** Two tables that drew from one sequence were dropped. One came back, drew values and was dropped again. `UNDROP` of the other then brought the sequence back at its old count, and ids were given twice. No release had this: it came with [the return of sequences](../3450-what-undrop-knows.md).

**Cause.** Each dropped table keeps a copy of the sequence, and nothing marked the copies that a return had outdated.

**Fix.** Each drop of a sequence renews every kept copy of it. Taking the greatest count at the `UNDROP` would have missed a second drop with `PURGE`, which leaves no copy of its own.
A second test then dropped the one table and brought back the other in a single transaction, before any copy was renewed. That is refused, as is the `UNDROP` of a table that the same transaction has dropped.

**Test.** `a_sequence_that_two_dropped_tables_keep_comes_back_where_it_last_was` in tests/undrop.

**Cost.** A drop of a named sequence reads the list of past states.
