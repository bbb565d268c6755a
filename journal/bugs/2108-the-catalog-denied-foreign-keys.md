# The catalog denied foreign keys

**Found by** an independent check of the promises.

**How it showed.** `pg_constraint` and `pg_dump` had none of the keys that `TRUNCATE .. CASCADE` follows. A dump of a view that groups by a primary key did not load.

**Cause.** Foreign keys were left out so that no tool would rely on them. `pg_depend` did not say that the view needs the key, so the dump made the view first.

**Fix.** They are shown as `NOT VALID`, which is PostgreSQL's way to say that rows may break them, and lets such rows load there. `pg_depend` has both kinds of dependency.

**Test.** [dumps_of_ours.rs](../../tests/dumps_of_ours.rs).

**Wrong guesses.** Setting `relhastriggers` seemed harmless, and `pg_dump` needs it. But psql's `\d` then calls `pg_partition_ancestors`, and failed until that existed.
