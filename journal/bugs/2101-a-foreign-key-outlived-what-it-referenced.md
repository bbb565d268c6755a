# A foreign key outlived what it referenced

**Found by** an independent test of definitions.

**How it showed.** After `DROP CONSTRAINT customers_pkey CASCADE`, `TRUNCATE customers CASCADE` still emptied the orders. A referenced table, column or unique index could be dropped without `CASCADE`, and the table truncated alone.

**Cause.** Nothing asked what needs a key. A foreign key counted as gone only once its table or column was.

**Fix.** All of these consult [the record of dependencies](../2100-one-record-of-dependencies.md). A stored foreign key without a unique key may have been dropped in this way, or have been made so on purpose. Nothing tells which, so `TRUNCATE .. CASCADE` refuses to follow it.
A referenced table must still be easy to load anew, and a `DELETE` is refused under `ON DELETE CASCADE`. So `TRUNCATE .. NOT ENFORCED` empties it alone, and `load --truncate` says that.

**Test.** [dependencies.slt](../../tests/sql/dependencies.slt).
