# A rewrite hid later rows from a TRUNCATE

**How it showed.** An independent test of [rewrites beside writers](../2642-a-rewrite-beside-its-writers.md) found it before any release. A transaction copied a table into an archive, another inserted a row,
and the first then changed a column's type and truncated the table. It committed, and the acknowledged row was in neither table. Without the `ALTER TABLE` it got 40001. `DROP TABLE` and `DROP COLUMN` did the same.

**Cause.** A rewrite that takes in later rows no longer demands that nobody has written to the old table. The `TRUNCATE` names the new table, which nobody else can have written to. So no premise was left.

**Fix.** A rewrite takes in later rows only if its transaction has not read the table. It could not read it afterwards either, so nothing that it does can rest on the table's earlier rows.

**Test.** `a_rewrite_does_not_let_its_transaction_discard_rows_that_it_has_not_seen`. A neighbouring test had begun its snapshot by reading that very table, and now reads another.
