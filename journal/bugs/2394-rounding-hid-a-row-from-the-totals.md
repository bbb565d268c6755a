# The slack for rounding hid a row from the totals

**Found by.** An independent test of [2220](2220-skipping-totals-dropped-a-row-of-data.md).

**How it showed.** `--totals skip` dropped the firm Total Energies, the third of 500, since 1 + 2 = 3 in `id`. In another long file it kept a subtotal.

**Cause.** A misjudged row was expected to spoil the last total. But from about 200 rows on, the slack for rounding is more than a row.

**Fix.** In some column, the total must be off by less than half of the least that any labelled row has there. Otherwise the file is refused.

**Test.** `test_totals_are_skipped_only_if_all_of_them_add_up`, in [test_values.py](../../tests/clients/test_values.py).
