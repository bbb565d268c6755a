# A row of totals was loaded as data

**Found by.** An independent check of the promises. It was a known limit.

**How it showed.** A report that ends in `Total,60` gave twice the sum, without a word.

**Cause.** A total was noticed only by `--create`, and only if its label stood among numbers or dates.

**Fix.** Every reader of CSV refuses such a row, and names `--totals` ([2201](../2201-rows-of-totals.md)).

**Test.** `test_a_row_of_totals_is_neither_counted_nor_dropped_unasked` in `tests/clients/test_values.py`.
