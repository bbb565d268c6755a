# The casts of an ingest

**How it showed.** Six Flight ingests of one-byte integers into 64 numeric columns took a node of 128 MiB to 246.

**Cause.** An ingest cut its batches by the client's types, and then cast them to the table's under no watch. One byte becomes 16 in a numeric column.

**Fix.** Each value counts as at least 16 bytes. Converting and casting run under a watch.

**Test.** `test_flight.py::test_narrow_values_count_with_the_width_that_they_are_cast_to`. Its three ingests reached 136 MiB before, and now about 72. Six stay within the budget, but some may get 53200.

**Cost.** An ingest of more than four narrow columns has batches of fewer rows. The time was not measured.
