# A sparse wide table could not be read

**How it showed.** A table of 1,500 text columns with one value of 120 KB in each row loaded, but no row of it could be read. Its compaction took 211 of 128 MiB.

**Cause.** A row group ended only at 8,192 rows, or when its writer was refused memory for the compressed pages. A reader holds a decoded page of every column.

**Fix.** A row group also ends at 4 MiB of decoded rows, in all columns together, and a segment at 1 GiB, which bounds the pages in its index. Rows reach the writer in slices of 1 MiB at most, so that no batch takes it far past a limit. Loads, compaction and cuts share all this.

**Test.** `shapes::a_sparse_wide_table_is_read_and_compacted`, and in `storage` `a_row_group_is_small_once_decoded_however_wide_its_rows_and_however_well_they_compress`.

**Cost.** Rows of more than 512 bytes make more row groups, and very wide tables more segments. A table of 900 text columns and 3,000 rows that compress well takes 52 MiB on the disk, where it took 25. The segment format changed, so that no segment with the old, unbounded row groups is read.
