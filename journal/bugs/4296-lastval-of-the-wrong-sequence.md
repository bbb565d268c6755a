# lastval gave the value of another sequence

**How it showed.** After `INSERT INTO t (x) VALUES (nextval('s'))`, with a serial column before `x`, it gave the serial's value and PostgreSQL that of `s`. Eight of fifteen statements differed, two of them in the rows that they wrote.

**Found by** following a lead of [the earlier tests](../3900-where-the-bugs-of-0-10-stand.md).

**Cause.** Calls were made in the order in which they were bound, with the defaults last. They were noted call by call, and not row by row. And `setval` counted as a use of its sequence.

**Fix.** One row of `VALUES`, and an `UPDATE`, draw in the order of the table's columns. The last row's last call counts. `setval` changes only the value.

**Test.** `lastval_is_of_the_call_that_postgresql_makes_last`.

**Cost.** None. No format changed.
