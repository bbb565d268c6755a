# An Iceberg folder gave a dropped table's rows

**Found by** an independent test of the connectors.

**Symptom.** A table was dropped and made again in the same folder. `read_iceberg` gave the old table's rows, whose files had the higher numbers.

**Cause.** Two tables were noticed only if both still had their file number 0.

**Fix.** The newest file's `table-uuid` is compared with that of the lowest file and of all files that share a number, unless its own log names them. Each table's numbers are consecutive, so a second table shows in one of those. Reading every file would cost thousands of requests for each statement.

**Test.** `test_a_folder_with_the_files_of_a_dropped_table` in tests/clients/test_lake_doubts.py.

**Cost.** One more read once a table has more metadata files than its log names. A folder with two tables is now refused also where the new one has the higher numbers.
