# An export of two snapshots

Found by: an independent tester of the operator's tools.

**How it showed.** `export "SELECT * FROM t"` ran while another client replaced `t` by a table with another column type. In 8 of 100 runs it succeeded with a value that the table never had, such as 4636737291354636288 for 100.

**Cause.** The export had the query described, and then read it with a binary COPY. Describing a statement does not fix the transaction's snapshot. So the COPY took a later one, and its bytes were decoded with the earlier types.
The export of a table, `backup` and `load` each run a statement first, and were right.

**Fix.** The export runs `SELECT 1` as it begins its transaction.

**Test.** `an_export_has_the_columns_and_the_rows_of_one_snapshot` in [files.rs](../../tests/files.rs) relays the tool's connection, and replaces the table just before the COPY passes. It failed before.

**Cost.** One more short statement for each export. No format changed.
