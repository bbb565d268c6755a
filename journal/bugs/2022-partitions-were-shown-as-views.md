# Partitions were shown as views, and dumped without their rows

**Found by** a review of the documented differences, and an independent test of clients.

**How it showed.** `pg_dump -t` of a partition ended well and had no row. `--inserts` failed for any partitioned table.

**Cause.** The catalog showed how they are stored: the parent as a table, and each partition as a view.

**Fix.** `pg_catalog/partitions.rs` describes each as a table with a copy of its parent's defaults, checks and keys. `pg_depend` ties each key to the parent's, without which a dump would add the partition's first. A dump also makes views before it attaches, so ATTACH now takes a table's readers along.

**Test.** `catalog_answers::dump::our_partitions_are_described_and_dumped_as_tables`.
