# A join copied its table for every float key

**How it showed.** A join whose equality of floats was written 300 times took nodes of 128 MiB past 600.

**Cause.** Floats and intervals are copied into a canonical form before they are compared. That was done once for each key, also for keys of one column, and reserved only afterwards.

**Fix.** `canonical_arrays` copies an array once, however many keys name it, in joins, runtime filters, sorts and windows. A join reserves the copies before it builds its table.

**Test.** `hostile::keys::a_join_copies_a_float_once_however_many_keys_name_it`.

**Cost.** A join on floats or intervals spills a little earlier.
