# One column in two spellings

Found by: an independent tester of the operator's tools.

**How it showed.** `load --create` of two Parquet files, one with `Amount` and one with `amount`, made two columns that were each half NULL. `sum(amount)` missed rows, and nothing warned.

**Cause.** The files' columns were merged by their exact names, although a load matches them in any case.

**Fix.** Spellings that differ only in case become one column, of the wider type and named in lower case, as those of CSV files are. If some file has two of them, all spellings of that name stay apart, as before.

**Test.** `parquet_files_that_spell_a_column_in_different_case_make_one_column` in [files.rs](../../tests/files.rs). It failed before.

**Cost.** If the spellings have types of which neither holds the other, the load is now refused, as it is for one spelling. No format changed.
