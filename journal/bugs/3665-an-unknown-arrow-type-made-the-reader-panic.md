# An unknown Arrow type made the reader panic

**Found by** an independent test of loads and lake tables.

**Symptom.** A file with Polars' `Int128` failed with "task panicked", and named neither the file nor the cause.

**Cause.** Arrow's library panics when it decodes such a stored schema.

**Fix.** The error names the file and the cause. Reading it without its Arrow schema would turn its durations into plain numbers without a word.

**Test.** `test_an_arrow_type_that_is_unknown_is_named` in tests/clients/test_lake_doubts.py.

**Cost.** None.
