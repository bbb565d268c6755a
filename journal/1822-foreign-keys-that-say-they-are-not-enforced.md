# Foreign keys that say they are not enforced

## The problem

Every foreign key of a dump was an error, and a `CREATE TABLE` with `REFERENCES` made no table. But nothing that would change an answer may be accepted and ignored.

A foreign key means two things. It refuses some writes, and it *causes* others: `ON DELETE CASCADE`, `SET NULL`, and `TRUNCATE .. CASCADE`.
Without the first, a program that ran without errors in PostgreSQL still gets the same rows. Without the second, it silently gets other rows.

| Option | |
|---|---|
| Enforce them | Each write would join with another table, which is mostly on other shards, and its commit would conflict with deletes there. Unique keys needed a protocol of their own for less (journal 1600). Not tried |
| Accept with a warning, and forget | Our first plan. A `DELETE` would then leave the rows that PostgreSQL removes |
| The same, but refuse keys with an action | Ordinary dumps have `ON DELETE CASCADE`. And `TRUNCATE .. CASCADE` follows keys without an action too |
| **Record them, warn, and refuse the statement that calls for an action** | The dump loads, `TRUNCATE .. CASCADE` is right, and no action is left out in silence |

## Finding the keys that reference a table

A key is stored with its own table, and a `DELETE` must not read all definitions to find one. So the referenced table counts the keys with actions that point at it.
The count may be too high, as after the other table was dropped, which costs only a search. A flag could not have been cleared safely: a transaction that adds a key would leave a set flag as it was, and so not conflict with one that clears it.

A restore adds foreign keys after all tables, since they can form a circle. They are not in `pg_constraint`, where a tool might rely on them.

## Drops of types and sequences

The same work closed a known race. A transaction that starts to use a type or a sequence now requires at its commit that it still exists. One that drops either requires that no column has come to use it.
The second reads all definitions inside the catalog's state machine, once for a commit. So it is not asked when a table with a serial column is dropped, which is common.
