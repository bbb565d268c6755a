# UNDROP failed on the name of a key

**Found by** independent tests of storage and of sessions.

**How it showed.** The manual's way back from `CREATE OR REPLACE TABLE` is to rename the new table and say `UNDROP`. With a primary key or a serial column that failed with 42P07, since the new table kept `t_pkey` through its rename.

**Cause.** `UNDROP` insisted on the old names of keys, index hints and sequences.

**Fix.** A part whose name is taken gets the name that a new one would.

**Test.** `undrop::parts_whose_names_are_taken_get_new_ones`.

**Cost.** None.
