# Tests that shared a limit of their process

**How it showed.** `binary_rows_are_found_and_no_length_is_believed` failed in 5 of 180 runs.

**Cause.** It compares two errors that quote the limit on values, and a test on another thread changed that limit in between. A search for other shared state found one more:
two tests in `tests/` set the limit on open files to different values, so one could lower it under the other.

**Fix.** All tests that read COPY data set the same limit first. Both tests of many connections call `harness::allow_many_files`.

**Test.** Those tests themselves. What they assert is unchanged.

**Cost.** Nothing that we know of.
