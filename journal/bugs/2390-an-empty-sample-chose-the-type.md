# An empty sample chose a column's type

**Found by.** It was a known issue, from an independent test of loads.

**How it showed.** Over 128 files, `max(x)` of `read_csv` was 9 and not 10 if `x` was empty in the four sampled files. In Parquet from pandas, which calls an empty column a double, `9 / 2` was 4.5 with any number of files.

**Cause.** A further search ran only if it could read all files, and only for columns with no type at all. The scan did not know that a type was arbitrary.

**Fix.** The search takes up to 128 files, evenly spread, for every column without a value. What is still empty then is marked in the plan, and a file that has values of another type for it is refused (`files/src/untyped.rs`). The mark is in `FileSet::left_out`, which older nodes ignore for a query, so no format changed.

**Test.** `test_such_numbers_are_refused_if_the_files_are_too_many_to_search` and the two after it, in [test_values.py](../../tests/clients/test_values.py).

**Not chosen.** Reading all files would have the coordinator scan a whole lake, on one thread, for a column that is always empty. Refusing each value that looks like a number would refuse a column of codes.

**Cost.** A query on many files with an empty column first reads up to 128 of them, or 64 MiB. A file that fills such a column may be read twice. Neither was timed.
