# One binder for each kind of statement

## The problem

One type, `Binder`, had 31 fields and methods in 72 files. It bound queries, writes and definitions, worked out rights, and printed views. Any method could call any other and touch any field.
A table of the calls between its files showed that the circles were few, and came from files that each held two jobs: `policies.rs` defined policies and applied them, `sequences.rs` made sequences and looked them up,
and `formulas.rs`, `views.rs`, `enums.rs` and `partitions.rs` did the like. No query needed anything of a definition but such a look-up.

## The choice

| folder | type | fields | uses |
|---|---|---|---|
| `resolve` | `Resolver` | 13 | the schema |
| `query` | `QueryBinder` | 20 | it owns a `Resolver` |
| `write` | `WriteBinder` | 4 | it borrows a `QueryBinder` |
| `describe` | functions | | each makes a `QueryBinder` |
| `define` | `DefinitionBinder` | 3 | it borrows a `QueryBinder`, and makes a `WriteBinder` for the rows of a new table |

`StatementBinder` gives a statement to one of them, and makes the checks that hold for all. A lower type has no field of a higher one, so the compiler keeps the direction. Each folder's `mod.rs` lists what the others may import.

## Other options

| | |
|---|---|
| Only move the files into folders | Nothing would keep a query from calling a definition |
| Four types, without a `Resolver` | The binder of queries would keep 26 fields, and a `DROP`, which only looks names up, would need all of them |
| `Deref` from each type to the one below | No call would have changed, and no reader could tell which layer it reaches |

## What stays tangled

`pg_catalog` shows views through `describe`, and queries read `pg_catalog`. `shardline.definition_of` is a function in `FROM` that prints definitions. Both follow from SQL, where a query can ask for a definition.
Binding a view's text for a description still leaves its notes in the `QueryBinder` (`ViewNotes`), since only that sees each name as it is resolved.

## How it was checked

The bodies of the methods were moved by a script, which changed only the receiver of each call. The dispatch of statements and the check of their needs were divided by hand. No test changed.
