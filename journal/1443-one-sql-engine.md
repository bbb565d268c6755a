# pg_catalog is answered by our own engine

DataFusion used to answer queries on `pg_catalog` and `information_schema`, in a child process, because we lacked arrays, sets and OIDs.
Such a query could not read a table, had other types than PostgreSQL's, and was refused wherever the second engine would have answered wrongly.

| Where the rows come from | Cost |
|---|---|
| A source that the coordinator scans while the query runs | a new operator and wire format. Functions such as `pg_get_viewdef` would need the session's view of the catalog on every node that they run on |
| A list of values in the plan | an allocation for each cell, copied with each copy of the plan |
| **Arrays in the plan, under `Unnest`** | a few bytes for each cell, and the planner drops the columns that nobody reads |

A function of the catalog is an expression over a map, as from OID to name. For a constant argument the binder looks the value up, and otherwise the map goes
into the plan. So the planner, the executor and the other nodes know nothing of the catalog's relations. Views and functions are SQL text.

| | before | after |
|---|---|---|
| lines | | 5,732 removed, 1,971 added |
| packages in `Cargo.lock` | 590 | 537 |
| the binary with symbols, MB | 212 | 114 |
| written queries of `tests/catalog_answers` that are refused | 61 of 277 | 2 of 276 |

## What changed for the worse
All rows of a relation are made, whatever the query's conditions. A statement may take 3/64 of the node's budget in them, and gets 53200 beyond.
A query on the catalog now waits for a ticket as any other does, and has no limit of 20 seconds of its own.

## Tests that changed
The five tests of `browsing.rs` were about the child process. Their successors ask the same of the node: a greedy query, a crowd, a full pool, a timeout.
`to_regclass` of a system table that we lack is NULL, where it was refused. A numeric's storage is `main`, as in PostgreSQL.
Only DataFusion had `bit_and` and `bit_or`, so our engine got them.
