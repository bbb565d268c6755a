# A prepared statement changed its meaning

**Found by** a comparison with PostgreSQL 15.

**How it showed.** After `SET TIME ZONE`, `EXECUTE` read a quoted `timestamptz` in the new zone. After `ADD COLUMN`, a prepared `SELECT *` had one more column, where PostgreSQL gives 0A000. `DISCARD ALL` ran inside a transaction.

**Cause.** A prepared statement is kept as text, and bound for each execution. Only the protocol's path compared the columns with the description, and only after the statement had run.

**Fix.** The statement keeps the time and the zone of its preparation, and its quoted values are read by those, as a view's are. Definitions and `COPY` read theirs when they run, as in PostgreSQL.
A Parse fixes its transaction's time, or `'now'` would differ from `now()` in an unnamed statement. `EXECUTE` and the protocol share one check of the columns.
An upsert commits before its rows are sent, so there the check comes first. Before, it wrote its row and gave 40003.

**Options.** Keeping the bound plan would also fix the literals, but parameters are bound as values, and rights must be checked at each execution.
PostgreSQL reads the literals again whenever its cache is invalidated, as by an autovacuum. No program can rely on that, so we never do.

**Tests.** [prepared_statements.rs](../../tests/prepared_statements.rs).

**Cost.** A prepared upsert with `RETURNING` is bound twice for each execution.
