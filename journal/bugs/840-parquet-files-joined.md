# Parquet files that were joined end to end

**How it showed.** After `cat a.parquet b.parquet > c.parquet`, a load of `c.parquet` succeeded with the rows of `a` alone.

**Cause.** The last footer's offsets count from the start of its own file, and were applied to the first. Files of the same layout then decode without an error.

**Fix.** In such a file the footer's columns seem to end early, by the length of all that comes before. If there is a gap, the loader looks at that offset for one file's end and the next one's start, and refuses them.

**Test.** `test_parquet_that_would_lose_rows_or_a_column_is_refused` in `test_files.py`.

**Cost.** One more small read for each file, and two if there is a gap.
