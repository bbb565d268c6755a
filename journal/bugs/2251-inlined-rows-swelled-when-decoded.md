# Inlined rows swelled when they were decoded

**Found by** an independent test of small commits, in three forms. None needs a fault.

- 5,000 integers are committed inline, and the table then gets 1,500 columns. Six readers took a node of 64 MiB to 120. The flush ran out of memory too, so the rows stayed unreadable.
- Rows of 240 KB that compress well are committed inline. Sixteen readers of another column took their node past its budget.
- Small inserts go into a table with a key and 1,500 other columns, all NULL. Six clients took a node of 64 MiB to 134.

**Cause.** All bounds were on what is stored, and not on what it becomes. A run of rows was bounded by the table's width at the write, and always decoded whole.
A page of commits was bounded by its compressed size, and was unpacked whole before the cache's limit was looked at. The check of a key decoded every column, and a NULL is a bit when stored but 16 bytes in an array.

**Fix.** A batch ends within a run once it is full at the table's present width. A page is unpacked 64 KiB at a time, and the cache takes back a step that overshoots its share. Rows beyond that are decoded by each scan, a batch at a time, as before.
The check of a key decodes only the keys' columns.

**Test.** `inlining::inlined_rows_that_swell_when_decoded_are_read_and_flushed_within_the_budget` and `the_check_of_a_key_decodes_no_other_column`.
