# Padded rows had no width

**How it showed.** An outer join with a table of one row and hundreds of numeric columns got 53200 on idle nodes of 128 MiB.

**Cause.** A join cuts its output by bytes, but counted the NULLs beside a row without a match as nothing. In a batch they are as wide as any other values.

**Fix.** They count with the width of their types, wherever a join pads: in place, after a residual condition, for leftover build rows and block by block.

**Test.** `hostile::widths::the_nulls_of_an_outer_join_count_with_the_width_of_their_types`.

**Cost.** Nothing that we know of.
