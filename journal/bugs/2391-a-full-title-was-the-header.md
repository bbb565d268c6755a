# A title that filled every column was the header

**Found by.** It was a known issue, from an independent test of loads.

**How it showed.** `Staff list,March` above `name,city` named the columns, and the real header became a row.

**Cause.** A title was known only by its gaps.

**Fix.** Where types are guessed, a later line of distinct words is taken for the header if it is more like one than the first line, and unlike the rows below. The signs are numbers or dates below it, usual names of columns in it, and a date, a colon or a repeated cell in the first line. The load then fails, and names `--skip`.

**Test.** `test_a_line_that_is_no_data_is_refused_with_the_option_that_leaves_it_out` and `test_data_that_resembles_such_a_line_needs_no_option`, in [test_values.py](../../tests/clients/test_values.py).

**Not chosen.** Any word above numbers: clean files have `N/A` or `absent` in their first row.

**Wrong guess.** At first the last word of a value counted as a name, and an independent test had `Kansas City,Mexico City` refused. Only whole values count now, and a first line of lower-case names is never doubted. One word above one column of numbers is no sign either.

**What is left.** Above nothing but texts with unusual names, a title has the shape of a clean file. No rule can tell them apart.
