# The names of keys and sequences were outside their schema's names

**Found by** an independent test of definitions.

**How it showed.** `setval('orders_id_seq', 1)` set back a sequence later in the search path, which then gave its values twice. `SET SCHEMA` and two concurrent transactions could each give a schema two sequences of one name. `CREATE TEMP TABLE IF NOT EXISTS` failed if the table existed.

**Cause.** The whole path was searched for relations first, and only then for columns' sequences, which no index held. The temporary table's name was looked for under the alias `pg_temp`.

**Fix.** The catalog indexes the names of parts, beside [the record of dependencies](../2100-one-record-of-dependencies.md). Lookups go one schema at a time, and every new name is checked when it is bound and again at the commit.

**Test.** [dependencies.slt](../../tests/sql/dependencies.slt).
