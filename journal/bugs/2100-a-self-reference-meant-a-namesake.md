# A table's reference to itself meant a namesake

**Found by** an independent test of definitions.

**How it showed.** With `tenant, public` as the search path, `CREATE TABLE staff (.. REFERENCES staff)` referenced `public.staff`. A `TRUNCATE public.staff CASCADE` then emptied the tenant's table.

**Cause.** The name was looked up before the new table existed, and taken for that table only if nothing was found.

**Fix.** The path is searched one schema at a time, and the new table counts in its own. A default that names the sequence of one of the new table's columns had the same fault. It now gets 42P01 with or without a namesake.

**Test.** [dependencies.slt](../../tests/sql/dependencies.slt).
