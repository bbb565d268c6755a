# An index of pandas that was no column

**How it showed.** A data frame whose index `id` was 10 and 11 was written with `to_parquet`. The load succeeded without `id`.

**Cause.** pandas stores an evenly spaced index as a range in the footer.

**Fix.** If such an index has a name, the file is refused, and the error says how to write it. One without a name is only the rows' positions, and a file without rows loses nothing.

**Test.** `test_parquet_that_would_lose_rows_or_a_column_is_refused` in `test_files.py`.

**Cost.** Such a file must be written again.
