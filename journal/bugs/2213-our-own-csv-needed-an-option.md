# Our own CSV loaded back only with an option

**Found by.** It was a known limit.

**How it showed.** An export with a row of NULLs needed `--empty-rows keep`, and a `.tsv` with tabs and line ends in a value needed `--quoting csv`.

**Cause.** Other programs write the same bytes and mean something else.

**Fix.** Our files have a mark beside their bytes ([2205](../2205-the-mark-of-our-files.md)).

**Test.** `test_an_export_loads_back_without_an_option` in `tests/clients/test_values.py`, and `test_an_object_of_ours_may_have_a_row_of_nulls` in `tests/clients/test_lake.py`.
