# pgJDBC never prepared a statement again

Found by: an independent tester of the clients.

**How it showed.** After an `ADD COLUMN`, a pgJDBC connection failed every `SELECT *` that it had cached with 0A000, until it was closed.

**Cause.** The driver drops its cached statement only if that error names PostgreSQL's routine `RevalidateCachedQuery`. Ours named none.

**Fix.** "cached plan must not change result type" names that routine.

**Test.** `a_prepared_statement_is_described_and_sees_each_new_snapshot` in [protocol.rs](../../tests/protocol.rs) checks the field, and failed before. In the tester's program 20 of 20 statements failed, and now none does.

**Cost.** None.
