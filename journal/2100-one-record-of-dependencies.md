# One record of dependencies, and one index of names

## The problem

`DROP TABLE`, `DROP TYPE`, `DROP SEQUENCE`, `DROP COLUMN` and `DROP OWNED` each searched for their own kinds of dependents, and `DROP CONSTRAINT` and `DROP INDEX` for none.
Bugs 2100 to 2105 are the pairs that nobody had thought of.

## What needs what

`model::dependencies` names what can be needed: a type, a sequence, columns, a unique key or a primary key. A change loses one if the table had it before, and has it no longer.
So a definition that is broken already holds nothing up, and can be dropped. `sql/src/bind/cascade.rs` applies that rule for every statement.

| Option | |
|---|---|
| Store the dependencies, and convert old definitions | The catalog's state machine has no parser, and a job outside it would race with users |
| Work them out from the stored texts | That serves old definitions too, but the commit cannot do it |
| **Both** | The binder works them out, and also writes them into each new definition. A race always has a new definition on the side that needs something, so that is enough for the commit |

A `regclass` constant was at first no dependency, since two views could name each other in that way. [2940](bugs/2940-a-defaults-constant-followed-no-rename.md) made it one.

## Finding dependents and names

Reading all tables for each `DROP`, `TRUNCATE` and `CREATE TABLE` would make 20,000 of those quadratic, and in the state machine it would stop all commits meanwhile.
So the catalog has an index from a *mention* to the tables that have it. A mention is the name of a key, a hint or a column's sequence, or the origin of something that the table needs.
It is kept in the one function that publishes a version, and built when the cluster reaches version 4. Until then the binder reads all tables, and the commit makes only its earlier checks.

Views are not in it. They are all read when a relation is dropped, as before, and also when a type or a primary key is.
`DROP TYPE` still reads all tables. We first trusted the index there too, and so missed an older table that names the type only in a `CHECK`.
