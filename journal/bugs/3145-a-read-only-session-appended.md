# A read-only session appended to an Iceberg table

**How it showed.** The independent test set `default_transaction_read_only`, and `COPY .. TO` still added rows to an Iceberg table.

**Cause.** An export does not count as a write, as in PostgreSQL, and an append is an export that then commits.

**Fix.** The session refuses that commit with 25006, and the files are deleted.

**Test.** `test_a_failed_append_changes_nothing`.
