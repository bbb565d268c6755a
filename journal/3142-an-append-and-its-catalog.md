# An append to Iceberg, and its catalog

**Problem.** `COPY .. TO` should add to an Iceberg table in one commit, which is not ours to roll back, and a client must be able to trust the answer.

## The commit

The nodes write as in any export, and the coordinator names the files of the one attempt that was proved complete. The commit is a compare-and-swap: a request to the catalog, or a file that may not exist yet.

- Every try has the same snapshot id. After anything but a clear yes, the table is read again, and our id in it is success. That also covers a proxy that repeats a successful request and passes on the second answer, 409.
- Once a try has gone unanswered, every failure is 40003, and no file is deleted.
- Our first idea was to commit inside `Destination::finish`. That runs under the statement's cancel, which would tell a client "canceled" while the commit went on. An export undoes itself then, and a snapshot cannot. So the session commits the append where it commits its own work, after the guard.

## Statistics and partitions without a change of the wire

A node's report of a file is frozen. We could have added a variant to it, with bounds and partition values. Instead the coordinator reads each new file's footer, and the first row of its partition columns. That costs two small reads a file, and the manifest describes what was really stored.

An encoder takes up to 768 KiB for each column, so one for each partition does not fit a small node. Rows wait in their batches instead, and when memory is full each partition gets a file. Unsorted rows on small nodes therefore make small files.
A shuffle by partition before the sink would make fewer, and is not built.

## The catalog is a location

| Option | For | Against |
|---|---|---|
| A new kind of object, `CREATE CATALOG` | Its own words | New commands, records, grants, a view and a seal, and it still needs a location for the files |
| Settings of a location | The grants, the seal, the transactions and the fence exist. The files' keys and the catalog's are revoked together | One namespace for each location |

We took the settings. The seal covers the catalog's addresses, as it does the endpoint's.

A schema of the same name makes the short name an error. If the schema won, anybody who may create one could put a table into other people's queries. If the location won, an INSERT and a SELECT would mean different tables.

A catalog may answer with another address, or with keys for the files. Both are ignored, since only an admin decides whom the nodes call. Requests are not signed, so catalogs that need AWS's signatures do not work.

**What SeaweedFS taught us.** Its table buckets refuse metadata files unless they are named as Iceberg's Java library names them. It tells no prefix, hence the setting `catalog_prefix`.
