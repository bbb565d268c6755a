# psql could not list partitioned tables with their sizes

**Found by** an independent test of clients.

**How it showed.** `\dP+` gave 0A000. Reading the code also showed that `SELECT pg_partition_ancestors(..)` gave no rows.

**Cause.** `pg_partition_tree` was missing. In a select list, a stub from when partitions were shown as views hid the real `pg_partition_ancestors`.

**Fix.** Both read one map, which has indexes too. The stub is gone.

**Test.** `catalog_details.slt` and `test_psql.py`.

**Cost.** None.
