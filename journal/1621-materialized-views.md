# Materialized views

## The problem

dbt and PostgreSQL's dumps make materialized views, and their users expect rows that stay as they are until a REFRESH. Derived tables are always exact and have no name in queries, so they cannot stand in.

## Options

| It is stored as | What comes for free | What would have to be written |
|---|---|---|
| A table with its query among its properties | Reading, grants, keys, ANALYZE, sizes | Everything about dependencies, a second time: CASCADE, following renames, columns in use, and the commit's checks for races among those |
| A view with a hidden table | Dependencies, renames, grants | Keys, hints, distribution and sizes under another name, and that name hidden in every plan and list |
| **A table and a view of one name** | Both lists | Dropping and renaming the two together |

The catalog already kept tables' and views' names under different keys, and the binder already looked for a table first. So the third took no new change, premise or key.
One new check at the commit says that neither half exists without the other. It is needed: DROP .. CASCADE passes over a dependent view that has gone, and a concurrent rename looks just like that.

## REFRESH

It is a TRUNCATE and an INSERT in one statement. Readers keep their snapshots, so it is always what PostgreSQL calls concurrent, and needs no unique index. A unique index is enforced by the INSERT.
Of two refreshes at once the second fails with 40001, where PostgreSQL would make it wait.

Two things are refused that a first draft allowed. A view can be replaced so that a materialized view reads itself, and would then see itself emptied.
And the `shardline` views and files are read with the caller's rights, so an admin's refresh would have copied password verifiers into a table of any user's.

## Backups

Refreshing at the restore, as pg_dump does, would change the rows. So the table is saved like any other, and `CREATE PREBUILT MATERIALIZED VIEW` joins the query to it, in the views' order.

## What the two halves cost

DROP SCHEMA failed if a materialized view read a table of the same schema: it was listed once as a table and once as a dependent view, and so dropped twice. Trying the commands of the guide found that.
After that, 4,800 random statements that create, rename, refresh and drop tables and both kinds of view succeeded or failed just as in PostgreSQL, though 147 of the failures had another SQLSTATE.
