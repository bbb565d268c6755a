# A rewrite looked values up in the wrong table

**Found by** an independent test of the core.

**Symptom.** `ALTER TABLE t ALTER c TYPE text USING name_of(c)` beside a writer succeeded, and filled the column from `t` itself in place of the table that the function reads.

**Cause.** To take later rows, the rewrite turned every scan into one of `t` at a later version. That was written before a function could read tables.

**Fix.** Each scan reads its own table at that version, so a late row finds what its transaction wrote to the other table. If any of them has been altered, or the transaction has written to it, the rewrite stays at its snapshot and loses to the writer with 40001.

**Test.** `a_rewrite_that_takes_later_rows_looks_them_up_in_the_other_table_as_it_is_by_then` in tests/rewrites_beside_writers.rs.

**Cost.** None.
