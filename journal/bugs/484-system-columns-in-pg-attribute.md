# `pg_attribute` had no system columns

**How it showed.** `SELECT count(*) FROM pg_attribute WHERE attrelid = 't'::regclass` was six less than in PostgreSQL.

**Cause.** We have no such columns, and listed none.

**Fix.** Each table has PostgreSQL's six rows, numbered from -1 down. No query can read those columns.

**Test.** `tests/sql/corners.slt`.

**Cost.** Six more rows for each table count towards the memory of a query on `pg_attribute` or `information_schema.columns`.
