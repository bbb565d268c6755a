# An empty gzip file, and hidden names

**How it showed.** A `.csv.gz` of no bytes, as a failed download leaves, was loaded as no rows. `_2024.csv` in a folder was passed over without a word.

**Cause.** Compression is known by a file's first bytes, and there were none. Names that start with `_` or `.` are by custom no data.

**Fix.** An empty `.gz` or `.zst` is refused. A hidden folder, or a hidden file with the ending of a format, is named in a warning. It is not refused, since Spark and editors leave such files beside sound data, and they are not part of it.

**Test.** `whole_loads::what_would_lose_or_double_rows_is_refused` and `whole_loads::data_under_a_hidden_name_..`.

**Cost.** Nothing that we know of.
