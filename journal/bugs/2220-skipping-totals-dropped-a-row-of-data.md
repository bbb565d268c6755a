# Skipping totals dropped a row of data

**Found by.** An independent test of the fix of [2204](2204-a-total-was-loaded-as-data.md), before its release.

**How it showed.** With `--totals skip`, a firm called Total in the second row was left out, and the real total was loaded. Some totals of real reports were not noticed: rounded ones, one in quotes, one above several notes, and that of a pivot table.

**Cause.** Each row was judged by itself and by any one column, so a year that repeats was the sum of one row.

**Fix.** The total of one row must repeat all of its numbers. Rows are left out only if the file has a total at one end, and its last label adds up too. Otherwise it is refused.

**Test.** `test_totals_are_skipped_only_if_all_of_them_add_up` in `tests/clients/test_values.py`.
