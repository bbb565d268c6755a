# Bounds crowded out a wide lake table's files

**Found by** an independent test of limits.

**Symptom.** A node of 128 MiB wrote an Iceberg table of 1,500 files and 200 columns, and then could not count it: 54000.

**Cause.** The listing kept every column's bounds for every file. It is made before the statement's filter is known.

**Fix.** Bounds only save work, so they give way. When room is short, all files keep the bounds of half as many columns.

**Test.** `test_bounds_give_way_to_the_files_of_a_wide_table` in tests/clients/test_lake_doubts.py.

**Cost.** On such a table, a filter on a late column skips row groups but no files.
