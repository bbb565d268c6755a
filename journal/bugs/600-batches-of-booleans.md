# Batches of booleans

**How it showed.** A sort by 1,500 booleans made 11 MiB of keys in one step, where a node of 64 MiB has under 8 above its ceiling. A scan of 1,500 added boolean columns got 53200.

**Cause.** A boolean counted as a bit, and takes two bytes in a sort key. And small batches were gathered until their rows were large enough, though each array takes about 256 bytes beside its rows: 100 MB for 256 batches of such a table. We found that by reading, after the scan had failed.

**Fix.** A boolean counts as a byte wherever a batch is measured. Operators and exchanges gather at most 4,096 arrays.

**Test.** `hostile::widths::batches_of_booleans_are_cut_by_what_their_sort_keys_take`, which failed before, and `operators::batch::tests::few_tiny_batches_of_a_wide_table_wait_to_be_put_together`.

**Cost.** Batches of many booleans have fewer rows, and a held result of booleans is measured as larger. The time was not measured.
