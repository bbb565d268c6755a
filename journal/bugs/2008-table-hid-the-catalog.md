# A user's table hid the catalog's

**Found by** a review of the differences that the documents listed.

**How it showed.** After `CREATE TABLE pg_tables`, every tool read that table.

**Cause.** Names were looked for in `pg_catalog` last.

**Fix.** They are looked for as in PostgreSQL. A view's definition names the schema of such a table, and a restore still finds it for a view of an older backup.

**Test.** `browsing.rs`.
