# The sampled files of a query rounded the values of the others

**Found by.** An independent test of the tools.

**How it showed.** `read_parquet` of a folder of our exports gave 1.26 for 1.255, and 10:00:01 for 10:00:00.7.

**Cause.** A `numeric(10,2)` or a `timestamp(0)` was taken to be declared by the user, and so allowed to round. Here it came from four other files.

**Fix.** A conversion knows whether its types were guessed, and then checks every precision and length. A column that is empty in the sample was text, so that its `max` was 9 and not 10. Its type is now sought in all files, up to 128 files and 64 MiB, which each such query pays for. Beyond that, numbers in Parquet are refused, and those in CSV or JSON are still read as texts: a full search could take hours for a column that is always empty. Sampled files that differ in a precision or length now give the larger.

**Test.** `test_the_files_that_were_sampled_change_no_value_of_another` in `tests/clients/test_values.py`.
