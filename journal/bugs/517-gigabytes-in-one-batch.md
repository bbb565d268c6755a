# A backup with gigabytes in one batch

**How it showed.** A table had 156 texts of 15 MB that compress well, and a million short rows. Its backup of 106 KiB succeeded, and `restore --check` failed with "index overflow decoding byte array". A restore reads with the same code.

**Cause.** A row group ended at 32 MiB of encoded bytes, so it could hold any amount of text. The reader chose its batch by the mean size of a row, and so asked for all long rows at once. An array with 32-bit offsets holds 2 GiB.

**Fix.** Texts and bytes are read with 64-bit offsets, and a large batch is cut into slices before it is converted. That also reads the backups that exist. A new row group ends at 256 MiB of plain rows too.

A column that Arrow once wrote from a dictionary is now read as its values. The library could not read such a column of decimals, and took the bytes of a fixed-width one for lengths. The rows of each row group are counted against the footer, too.

**Test.** `the_texts_of_one_batch_may_take_more_than_two_gib` in `loader`, and `test_dictionaries_of_any_type_are_loaded` in `test_files.py`.

**Cost.** No format changed. The tool still holds such a batch of an older backup whole, which can be gigabytes. Speed was not measured.
