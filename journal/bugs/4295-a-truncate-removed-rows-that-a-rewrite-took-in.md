# A TRUNCATE removed the rows that a rewrite had taken in

**How it showed.** After `BEGIN; SELECT 1`, another client added a row. A change of a type, `TRUNCATE` and `COMMIT` then removed it. Without the change of the type the commit got 40001. `DROP TABLE` did the same.

**Found by** following a lead of [the earlier tests](../3900-where-the-bugs-of-0-10-stand.md).

**Cause.** [2760](2760-a-rewrite-hid-later-rows-from-a-truncate.md) mended only transactions that had read the table. The `TRUNCATE` names the rewrite's new table, and so had no premise.

**Fix.** It demands that nobody has written to the table from which that one stems.

**Test.** `the_later_rows_that_a_rewrite_takes_in_are_not_removed_by_its_transaction`.

**Cost.** None. No format changed.
