# An empty list of Parquet chose the type

**Found by.** An independent test of loads, as a lead.

**How it showed.** `load --create` refused a folder in which one file had only `[]` and another had `[1, 2]`.

**Cause.** Such a column is a list of Arrow's null type, which is read as `text[]`.

**Fix.** It has no say in the type, as a column of NULLs has none.

**Test.** `test_empty_lists_have_no_say_in_the_type`, in [test_values.py](../../tests/clients/test_values.py).
