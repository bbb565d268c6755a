# A table far from its log

**How it showed.** An Iceberg table with `write.data.path` had the rows 1 and 2, of which 2 was deleted. A load of that path gave 1, 1 and 2. Below a folder that may not be listed, a Delta table was loaded so too, with a warning.

**Cause.** A table was known only by a log in a folder above its files. The log of a Spark stream was not known at all.

**Fix.** The files are asked too. Iceberg must give every column a field id, and Hudi adds columns of its own, so such Parquet is refused. A Delta file's footer tells nothing. So below a folder that may not be listed, a file is refused if it is named and placed as Delta's are. `_spark_metadata` counts as a log. The script in the error now writes no field ids.

These signs can be wrong, so `--plain-files` overrides them. It never overrides a log.

**Test.** In `test_files.py`, `test_an_iceberg_table_is_known_by_its_files_..` and `test_a_delta_table_whose_log_may_not_be_listed_is_refused`. `whole_loads::what_would_lose_or_double_rows_is_refused` has the stream.

**Cost.** Some plain files need the option: those that were copied from an Iceberg table with their ids, and Spark's below a folder that may not be listed.

**What no load can tell.** A plain file that a table adopted as it was, with `add_files` or `CONVERT TO DELTA`, is the same bytes under the same name as before. Without the log, it is loaded as the plain file that it is.
