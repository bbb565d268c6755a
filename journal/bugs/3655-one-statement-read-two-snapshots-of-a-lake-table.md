# One statement read two snapshots of a lake table

**Found by** an independent test of the connectors.

**Symptom.** `read_iceberg(p)` and `read_iceberg(p, ref => 'main')` in one statement gave different counts beside a writer. So did two calls with different `time_zone`s.

**Cause.** Two calls shared a snapshot only if their paths and options were equal.

**Fix.** A statement keeps each table's *head* by its folder: the current snapshot and schema, the branches and tags, and the log of snapshots. Every later call resolves its own options against that head. A catalog's table is known by its location.
The table's UUID would have been the wrong key, since a copied folder has it too.

**Test.** `test_a_statement_reads_one_snapshot_whatever_its_options` in tests/clients/test_lake_appends.py.

**Cost.** None.
