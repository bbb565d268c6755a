# Views and checks lost their types and keys

**Found by** an independent check of the promises.

**How it showed.** `DROP TYPE` overlooked a type that only a view, a default, a `CHECK` or a policy named, and other sessions' temporary tables. A primary key could be dropped under a view that grouped by it. Every backup then failed, and a new type of that name changed the view's rows. `DROP SCHEMA CASCADE` was refused if a materialized view had one of its types. A sequence outlived the column that owned it.

**Cause.** Each kind of `DROP` had its own search for dependents, and none read stored texts.

**Fix.** One cascade serves them all, from [the record of dependencies](../2100-one-record-of-dependencies.md).

**Test.** [dependencies.slt](../../tests/sql/dependencies.slt).
