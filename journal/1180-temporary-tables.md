# Temporary tables are ordinary tables in a schema that ends with an intent

dbt stages every incremental model and snapshot in a temporary table, so its second run failed. Such a table must be distributed, since it can be as
large as any, and it must go when its session does, even if that session's node never comes back.

## Options

Only the last was built, so the others have no figures.

| Option | Verdict |
|---|---|
| Keep the rows on the session's node | No colocated joins, and one node's disk is the limit. UPDATE, DELETE and COPY would be written twice. |
| Keep them as changes that are never committed | Nothing new is stored. But the coordinator would hold every segment's description and send it with each stage, and moves, repair and compaction only know committed segments. |
| Reuse a restore's stage | It hides and drops names already. But a piece may only create, and one transaction could not write a temporary and a permanent table. |
| A schema `pg_temp_N`, where N is an intent that the session keeps open | Chosen. It takes one new change and no new stored object. The name says who owns it, so hiding it costs no read. |

A session's first temporary table begins two intents and commits the schema. On a busy machine, with three nodes and 20 sessions, `CREATE .. AS` of 1,000 rows took:

| | median | worst |
|---|---|---|
| a permanent table | 84 ms | 116 ms |
| the session's first temporary table | 85 ms | 111 ms |
| its second | 75 ms | 94 ms |

The price is that temporary rows are synced on three nodes. In return they outlive any node but the session's own.

## What needed care

- **A session can outlive its tables.** If its node is paused for longer than a lease, the catalog drops them. `DROP TABLE t` would then drop the
  permanent `t` that the temporary one hid. So each statement checks that the schema is still in its snapshot, and fails until `DISCARD TEMP`.
  Many tables are dropped over several versions, so the schema goes first.
- **`ON COMMIT DELETE ROWS` needs no truncation.** Such a table never has committed rows, so the commit leaves its new segments out. Neither `ON COMMIT` action is stored in the catalog.
- **Pools send `DISCARD` for users who may not write.** So it gives the transaction a new schema, and the session lets go of the old one at the commit. Only a
  transaction that has written already drops the tables one by one.
