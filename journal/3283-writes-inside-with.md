# Writes inside WITH, CREATE OR REPLACE TABLE and temporary views

**Writes inside WITH.** A plan has one sink, so one plan cannot write two tables.

| option | why not |
|---|---|
| Several sinks in one plan | Retries, waves and the proof of completeness all assume one. |
| A hidden temporary table for each RETURNING | It would scale with the cluster, but needs a commit of its own for the schema, and a snapshot that has this table's rows and not the other writes. |
| **Each write is a statement of its own, and RETURNING is the input of a later one** | Chosen. RETURNING is already spooled on the coordinator, and a query can already read one such input. |

All parts start from the view that the statement began with, and are in one transaction. Three cases would differ from PostgreSQL or need more, and are refused:
a second UPDATE, DELETE or ON CONFLICT on one table, which could delete a row twice or miss a key; a plain WITH query with a LIMIT, a window or a volatile function that two parts read,
since each computes it again; and one query that reads two RETURNINGs. The returned rows pass through one node, so moving very many is slower than INSERT and DELETE in a transaction.

**CREATE OR REPLACE TABLE.** As a DROP followed by a CREATE, the query could not read the old table. So the rows are written first, under the new id, as a rewriting ALTER TABLE does.
The DROP is an ordinary one: it needs ownership, fails if a view depends on the table, and leaves a past state for UNDROP. DuckDB lets views follow the name, but ours go by id and by columns' positions.

**Temporary views** are views in the session's schema. The hard part is another session's DROP or ALTER of what they read. Ignoring them there would let a view read a retyped or moved column.
So the search for a table's readers finds other sessions' views too, as in PostgreSQL. Older voters would keep them after the session's end, so they need cluster version 9.
