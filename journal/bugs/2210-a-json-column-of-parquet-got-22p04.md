# A JSON column of Parquet got 22P04

**Found by.** An independent test of the tools.

**Cause.** A column with few values is read as a dictionary. The library gives the entries of a JSON column as bytes, and the reader panicked. It does not check such a column for UTF-8 either.

**Fix.** Only columns that are marked as strings are read as dictionaries, and JSON is checked.

**Test.** `test_a_json_column_of_parquet_is_read_if_it_is_utf8` in `tests/clients/test_values.py`.
