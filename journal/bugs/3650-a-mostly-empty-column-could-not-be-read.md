# A mostly empty column could be loaded but not read

**Found by** an independent test of limits.

**Symptom.** 200,000 rows of which 40 had a text of 10 KB, and all others NULL or `''`, loaded into nodes of 128 MiB. Every query of the column, and the backup, then got 53200. The table had under 3 MB.

**Cause.** A dictionary's size was guessed without reading its codes: each row counted as the mean entry. That guess was guarded only against being too low, by the rule that entries are *even*. The entries `[long text, NULL]` are even, so thousands of NULLs counted as 5 KB each, and operators reserved tens of megabytes for a batch of 40 KB.
The join's build and the segment writer had guesses of their own, which counted a NULL code as whichever entry lay under it.

**Fix.** One function, `form::coded_lengths`, gives each row's true length, and all three use it. The guess remains where the mean entry has at most 24 bytes, so it is too high by at most 24 bytes a row.
Making such columns flat at the scan was the other option. It would have missed dictionaries that arise later, as after an outer join.

**Test.** `a_column_of_nulls_with_a_few_long_texts_is_read` and `columns_of_any_shape_are_read` in tests/readable.rs. The second draws the shares of NULLs, repeats and long values for six types. `SHAPES=500` draws more.

**Cost.** One pass over the codes for each size that is asked of a dictionary of longer entries. It was not timed.
