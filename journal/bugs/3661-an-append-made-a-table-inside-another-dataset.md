# An append made a table inside another dataset in S3

**Found by** an independent test of the connectors.

**Symptom.** `COPY .. TO (FORMAT iceberg)` succeeded in the folder of a partitioned Delta table, whose `VACUUM` then deleted the rows.

**Cause.** The test for an empty folder saw only the objects directly in it.

**Fix.** `Location::file_names` gives subfolders in S3 as it does on a disk, and the append uses it.

**Test.** `test_no_table_is_made_among_the_subfolders_of_another_dataset` in tests/clients/test_lake_appends.py.

**Cost.** None.
