# Long values were copied into the catalog

**How it showed.** Ninety values of 800 KB of 0xFF bytes took nodes of 128 MiB to over 200.

**Cause.** An upper bound was a string's beginning with the next byte raised. If none could be raised it was the whole string, and the bound is in the segment's listing. Text of the last Unicode character did the same.

**Fix.** The bound is cut after the last of the first 25 bytes that can be raised, or for text the last such character. If there is none, the values have no range. A union with values that have no range has none either; before, it kept the other range.

**Test.** `shapes::long_values_that_no_short_one_is_above_stay_out_of_the_catalog_and_are_found`, and `range::tests` in `statistics`.

**Cost.** A comparison on such a column rules out no row group that has such a value.
