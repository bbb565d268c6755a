# A row of units with an unknown one was data

**Found by.** Two independent tests of [2215](2215-a-row-of-units-was-loaded-as-data.md).

**How it showed.** `UTC,kg` below the header was loaded with only a warning, even with `--units skip`.

**Cause.** Every field had to be one of 34 units, above a number.

**Fix.** One known unit above numbers or times is enough, if no other field could be a value of its column. Metric prefixes, quotients, zones and patterns of dates are known. Under `--units skip`, a row of other words above numbers is refused, since it may be data.

**Test.** As for [2391](2391-a-full-title-was-the-header.md), and `test_a_row_of_units_makes_no_text_of_numbers_unasked`.
