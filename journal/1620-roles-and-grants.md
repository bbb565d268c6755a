# Roles, owners and grants

## The problem

Every reader saw every table, and dbt's `grants` and the second half of every PostgreSQL dump failed. A team could not move in.
Three things bound the design: users of earlier releases must keep what they may do, stored structs are frozen, and a dashboard's thousand statements a second must not pay for it.

## Where the check stands

| Option | For | Against |
|---|---|---|
| Walk the bound query for its scans | Nothing to remember in the binder | Views are written out by then, so it cannot tell whose privileges count. A scan under `WHERE false` may be gone, and an UPDATE always scans its table, with or without needing SELECT |
| Fail inside the binder | Errors come in PostgreSQL's order | Describing a statement would check it, and a bound statement that is kept could not be checked again |
| **The binder lists needs, and the session checks the list** | One check, before any planning or matching of derived tables. It can be repeated against a newer catalog | A statement with a mistake and no privilege reports the mistake |

`needs_of` matches `Statement` without a wildcard. That paid within the hour: MERGE and derived tables were written at the same time, and the compiler asked for both.
USAGE on schemas is the exception. It decides what a name *means*, since the search path skips schemas without it, so the binder asks at once.

An UPDATE needs SELECT only if its text names a column of the table. The first idea was to look at the binder's list of mentions afterwards, but CHECK constraints mention columns too.
So the columns are watched while the client's text is bound, and the watch is lifted inside stored formulas.

## Which catalog counts

A transaction keeps one snapshot, so by that alone a reader could keep a revoked privilege by never committing. The latest catalog alone is wrong too:
a view goes by its name, so the old text of a dropped view could be read under the grants of a new view of that name. A statement must pass both.
The second check reads nothing unless the catalog has moved on, and nothing for a user with rights in the whole cluster.
With 1,000 roles, a join of two one-row tables took 3 to 8% more CPU for a member of a group than for an admin, in three alternating runs of a lightly optimised build. That is the worst case, since the query does nothing else.

## Where it is stored

| What | Where | The rival, and why not |
|---|---|---|
| A role | The user's record, grown through a twin | A second kind of record would need its own names, limit and feed, and a rule for the two to agree |
| Grants on a table or a view | Its `Properties` | A separate object would not conflict with ALTER TABLE. But renames, rewrites, drops, quotas and staged restores would each need to learn of it |
| Grants on a schema and on the database, with default privileges | A new object | |

Grants name roles by a random id. With names, a race between a GRANT and a DROP ROLE would hand the privilege to the next role of that name.
The commit also refuses that race, and a circle of memberships, since a backup of either could not be restored.

## What old programs rely on

| Before | PostgreSQL | Now |
|---|---|---|
| `CREATE USER a PASSWORD ..` reads everything | reads nothing | Exactly that form keeps its meaning, with a notice. Any new option, and CREATE ROLE, mean what they do in PostgreSQL |
| DROP USER leaves the user's tables | refuses | They pass to `cluster`, if the user has rights in the whole cluster |
| A reader may EXPLAIN a DELETE, and may not create a temporary table | the opposite | Kept for `RIGHTS read` |
| A restore into a cluster without passwords leaves it so | | Passwords are left out there |

We thought of letting the default of CREATE USER flip once a cluster has seen a GRANT. Scripts create users first and grant afterwards, so it would not have helped, and it would have surprised.

## How it was checked

`tests/rights/random.rs` has random roles send random statements to us and to PostgreSQL 15. It compares each SQLSTATE, all lists of grants after each change, and the answers of `has_*_privilege` and `information_schema`.
Its first find was ours: letting those who read everything EXPLAIN anything also skipped the privileges of a view's *owner*, which PostgreSQL checks even for a superuser.

Reading the code for paths that PostgreSQL lacks found two more. `EXPLAIN ANALYZE CREATE BOOKMARK` ran without the right that the bare statement takes.
And the detail of a doubled key quoted a row's values to a role that had UPDATE but not SELECT.
