# Long values that lay together got 53200 on an idle node

**Found by.** An independent test of the tools.

**How it showed.** A Parquet file of half a million short texts and 300 of 500 KB could not be read on a node of 128 MiB, although its pages were small.

**Cause.** The rows of a batch were chosen by their average size, and a batch keeps all of its pages.

**Fix.** A batch that uses up 4 MiB of pages is dropped, and the row group is begun again with a sixteenth of the rows at a time. The library cannot change a batch's size on the way. One page that does not fit is still refused.

**Test.** `test_long_values_may_lie_together_among_short_ones` in `tests/clients/test_file_memory.py`.
