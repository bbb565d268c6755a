# Describing one table, and a node without file descriptors

An outside check under load found both. The options that were not chosen were only reasoned about.

## `shardline load` failed on a large catalog

It asked `pg_catalog` for its table's full name and `NOT NULL` columns. `pg_catalog` is built whole for each query, so with 600 long views the answer was 53200, although
the documents say that whatever names its tables works at any size. `export` had the same fault.

| option | |
|---|---|
| Build only the part of `pg_catalog` that a query needs | Right only for queries whose filters we can prove to select that part. |
| Let the tool try each schema of the search path | A miss aborts its transaction, and it still would not know which columns are `NOT NULL`. |
| A system table of all columns | It lists the whole catalog too. |
| **A function in `FROM`, `shardline.columns_of('name')`** | Chosen. The binder finds the name as it does for any statement, also a table that the open transaction has created. |

## One node out of file descriptors failed 90% of all queries

Its error, 53000, named no culprit, so no statement tried other replicas. It now does, by the rule for a full disk: each statement does without two such nodes at most.
Treating the node as failed would have spared later statements their first attempt. But if a statement itself uses up the descriptors, it would then go from node to node for
20 seconds and make each a suspect. So there is still no verdict on such a node, and each statement pays for one short attempt.
