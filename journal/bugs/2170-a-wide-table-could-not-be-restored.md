# A wide table could not be restored

**How it showed.** A backup of 1,599 columns of text failed with 53200 on a node like the one that had held them.

Found by: an independent test of backups.

**Cause.** The statistics watched 128 candidates for the commonest values of each column, which took 28 MiB. A COPY of such rows has very small batches, from which every value is drawn.

**Fix.** All columns together watch at most 32,768. Beyond 256 columns, a value must be commoner to be found.

**Test.** `a_wide_table_watches_few_values_of_each_column_and_finds_a_common_one` in the crate `statistics`.
