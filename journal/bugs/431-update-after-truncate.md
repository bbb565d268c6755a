# An UPDATE brought rows back after a TRUNCATE

**How it showed.** An `UPDATE` that committed just after a `TRUNCATE` succeeded, and its 500 rows were in the emptied table. It took a third commit of other rows nearby.

**Cause.** That third commit made the writer compare deletion vectors and commit again, saying up to which version it had checked. Truncations were in the same log
as the vectors, but were not handed to the writer, so one that came during the comparison was passed over.

**Fix.** A table's size records the version of its last truncation, and the writer's premise compares that with its snapshot at every try. The log holds only vectors now.
The premise covers any write that follows a read of the same table, since `INSERT INTO t SELECT * FROM t` brought rows back too.
At first it covered a read after the write as well. An existing test showed that this refuses a harmless transaction.

**Test.** `tests/transactions.rs`: `a_truncate_that_commits_while_an_update_compares_its_rows_is_noticed` holds the writer at a new gate, `check_deletions`.

**Cost.** `Size` has a new field, and the log of removals another type, in the `catalog` and `wire` formats.
