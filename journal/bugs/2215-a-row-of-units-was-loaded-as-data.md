# A row of units was loaded as data

**Found by.** It was a known limit, and showed again among 72 variants of one file.

**How it showed.** `load --create` of a file with `$` and `kg` below its header stored that row, and made text of those columns, with only a warning.

**Cause.** Nothing looked for such a row.

**Fix.** Where types are guessed, a first row of nothing but known or bracketed units above numbers is refused until `--units` says which it is. Any word above digits would be too wide a rule: columns of codes have those.

**Test.** `test_a_row_of_units_makes_no_text_of_numbers_unasked` in `tests/clients/test_values.py`.

**Wrong guess.** At first `--units skip` left out any first row without a number. An independent test of the fix lost a row of data that way, from a second file that had no units. Only a row that would be refused is left out now.
