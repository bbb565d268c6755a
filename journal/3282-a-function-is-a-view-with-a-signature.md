# A function in SQL is a view with a signature

**Problem.** A function needs an id, an owner, grants, dependencies in both directions, CASCADE, checks against racing commits, backups and pg_dump. Views have all of these.

| option | cost |
|---|---|
| A new kind of catalog object | A new key, change, premise, index of references and backup section. Every rule for views would exist twice. |
| A view under a name with its parameters' types, as `f(integer)` | Allows overloads, but needs a scan by prefix for each call, and long signatures exceed the 63 bytes of a name. |
| **A view under the name `f()`, with one new property** | Chosen. The catalog's state machine is unchanged. A schema has one function of each name, and a second is refused. |

- **Names in the body are bound when it is created,** as in PostgreSQL's `RETURN` and `BEGIN ATOMIC` bodies. A caller's search path or temporary table cannot redirect it, and a rename does not break it.
  The price: a body cannot name a table that does not exist yet. A dump of PostgreSQL puts quoted bodies before tables, so such a function must be moved. Our own dumps order it through `pg_depend`.
- **A built-in function is tried first,** and the catalog only if none takes the arguments. A list of built-in names would have had to be complete, or a user's `coalesce` could take others' calls. Ordinary calls also read no catalog.
  A later release that adds a built-in function would take the unqualified calls in stored views. It must then prefer the view's sources.
- **Rights are the invoker's,** even within a view, and the owner's during a refresh (`Resolver::acting_for`).
- **A body that is one expression is written out,** with volatile or large arguments computed once. Any other scalar body becomes a correlated subquery with LIMIT 1.
  That runs once for each distinct list of arguments, where PostgreSQL runs it for each row. Only volatility could show the difference, so it is refused there.
- Defaults, checks and policies record no sources, so nothing would stop a DROP FUNCTION. Calls in them are refused.
