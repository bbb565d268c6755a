# median cut sums, and lost infinities

**Found by** an independent test of answers.

**How it showed.** The median of the sums 1 and 4 was 2, and that of two infinities NaN. `approx_quantile` rounded 16 digits to 15.

**Cause.** A computed scale was taken for a declared one. The midpoint went by a difference, and a double became a numeric by a cast.

**Fix.** Only a declared scale cuts. Huge floats are halved first. The double goes by its shortest text.

**Test.** `summaries.slt`.

**Cost.** None.
