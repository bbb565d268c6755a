# A backup is made by a client

**The problem.** Three copies do not undo a `DROP TABLE`. A backup must be one snapshot, and go into a cluster of any size.

| Option | |
|---|---|
| Each node copies its segments out | As fast as all disks together, and could be incremental. But every node needs the storage's credentials, SQL would write to nodes' files, which we promise it cannot, and a restore must cut the segments for another shard map. Only reasoned about. |
| **A client reads one transaction with `COPY TO`, and writes Parquet** | Chosen. A transaction is one snapshot already. The files are ordinary, so DuckDB reads them and `load` brings one table back. It is as slow as one connection, and always full. |

Three things did not come free.

**An answer is spooled whole on its coordinator,** so a table larger than one node's spill space could not be saved. Cutting it with a `WHERE`
would scan all of it for every part. `COPY t TO STDOUT (PART '2/8')` gives the scan every eighth shard instead. The shard map belongs to the
snapshot, so the parts of one transaction hold each row once, and the client checks their sum against the catalog's count. In `tests/files.rs`, with
8 MiB of spill space, the whole table fails with 53100 and the parts succeed.

**A view's text no longer says what it means** once a table or a column is renamed or added. After two columns have swapped names, the
text would still be accepted, and give other numbers. `pg_get_viewdef` rewrites the items of FROM, which gives plain SQL, but it leaves a column that is written
as `schema.table.column` as it was. A backup must not depend on how a view was spelled, so its `CREATE VIEW .. SOURCES` hands the binder the very mapping that the view had.

**The Parquet writer adds no checksums,** so the manifest has one for each file. A restore reads every file twice, to check all before it loads any.
