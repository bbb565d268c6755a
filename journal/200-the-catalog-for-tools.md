# pg_catalog: DataFusion in a process of its own

**Problem.** psql, SQLAlchemy and pgJDBC learn about tables through SQL that our engine refuses: arrays, `regclass`, functions that
return sets. The plan was datafusion-pg-catalog, inside the node. A node of 128 MiB must also survive whatever a client sends.

## Who answers
| Option | |
|---|---|
| Our own engine, on tables of values | Reasoned only. It would need arrays and OIDs as types, in every operator, for no user's table. |
| A small interpreter of our own | Reasoned only. Easy to bound, but a second SQL engine to keep right. |
| The library as it is | Read, not run. See below. |
| **The library's columns and built-in rows, our own facts** | Built. |

Reading the library (0.19) showed that it is made to let tools start, and not to tell the truth. Every column has the modifier -1, so
`numeric(12,2)` is `numeric`. Every table has no rows and one page. OIDs come from a counter in the process, so two nodes disagree.
A rule replaces some subqueries in a select list with NULL, and seven clients' queries are recognised by their tokens and swapped for
ones that give nothing. We kept its 60-odd table definitions, the rows of `pg_type` and five more, its planner of types, three functions and
four of its twelve rewrite rules. No rule of ours looks at a client's text. Two general ones carry most of the weight:

- **A subquery is run for each combination of outer values.** That is the standard's definition, so none of the refusals and wrong answers
  of [050](050-own-binder.md) can occur in one. It is affordable because the tables are tiny.
- **A SELECT that needs a row of an always-empty relation has no rows.** The most exotic SQL asks about indexes, constraints and
  publications, of which we have none. Such a SELECT is cut out, but only if DataFusion cannot plan it, since cutting loses its types.

The clerk is asked only after our own binder has refused a statement. So other statements pay nothing, and a user's table can have any name.

## Where it runs
Inside the node, DataFusion's memory pool would not count planning, `repeat()`, `generate_series` or batches in flight ([002](002-stack.md)),
and planning cannot be cancelled. Removing functions and capping sizes would not help against a chain of `WITH` queries that each read
the last twice, and no list would be known to be complete. That option was reasoned about, and not built.

So the node starts its own binary as a child, which sets `RLIMIT_DATA` on itself. The kernel holds the limit, a cancel is a kill, and
a stack overflow costs one statement. The governor lends it the memory, and the backstop counts the loan as resident.

One node of 128 MiB, a clerk of 24 MiB, tables of 20 columns. Single runs on a machine with a load near 100, with our crates at opt-level 1:

| tables | `pg_class`, ms | one table's `information_schema.columns` | all of it | all of it, sorted |
|---|---|---|---|---|
| 0, starting the process | 35 | | | |
| 0, median of 30 | 1.5 | | | |
| 200 | 4 | 24 | 50 | 54 |
| 1,000 | 11 | 33 | 243 | 242 |
| 3,000 | 54 | 61 | 420 | error 53200 |
| 6,000 | 91 | error 53200 | error 53200 | error 53200 |

A waiting clerk holds 2.7 MiB. The limit on columns comes from building `pg_attribute` whole for every statement; we left it so.

## What went wrong
- The parser maps a stack of 64 MiB and touches little of it, but `RLIMIT_DATA` counts what is mapped. The limit is raised while it runs,
  and the text's length is limited instead.
- We expected SQLAlchemy to fail in its reflection. It failed at connecting: psycopg looks up `hstore` inside a savepoint. So we have savepoints.
- ADBC listed no tables, and reported no error. It passes `{"r","v"}` to `= ANY`, and the library's rule leaves the quotes on. We read such arrays ourselves.
- Trying queries of our own showed that `SIMILAR TO 'ord%'` silently matched nothing, and that integers wrapped around. The first is refused
  now, and the second is an error. More such differences may remain: no fuzzer reads the catalog. (They did: see [230](230-whose-meaning-in-the-catalog.md).)
