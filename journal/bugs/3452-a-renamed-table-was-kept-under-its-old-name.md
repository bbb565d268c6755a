# A table that was renamed and dropped was kept under its old name

**Found by** an independent test of storage.

**How it showed.** After `BEGIN; ALTER TABLE t RENAME TO t_old; ALTER TABLE t_new RENAME TO t; DROP TABLE t_old; COMMIT`, `UNDROP TABLE t_old` gave an earlier `t_old`.
The same mistake let an owner bring back a table that had been taken from her in the transaction that dropped it.

**Cause.** The state is the table from before the commit, name and rights included.

**Fix.** The commit remembers each table as it was at its drop, and gives the state that name and those rights. Rows and columns stay the committed ones. If the transaction changed both columns and rights, only the owner is kept.

**Tests.** `undrop::a_table_is_kept_under_the_name_and_the_rights_that_it_was_dropped_with`, `undrop::random`.

**Cost.** A few lookups in the catalog. It takes cluster version 10.
