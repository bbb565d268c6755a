# A split left a table with added columns unreadable

**How it showed.** Adding a node to a cluster with a table of 1,000 added columns took 591 of 128 MiB. It turned 1.7 MB into 344 MB, which no query could then read.

**Cause.** A cut stored every added column, never ended a piece that was full, and kept within its buffer by ending row groups. So a piece had hundreds of tiny groups, and an index to match.

**Fix.** A cut leaves out the last columns if they are all NULL, as a compaction does. It ends a piece that is full, so one range of hashes may get several. It fills only a few wide pieces at a time, in several passes over its source. A compaction that drops deleted rows widened them in the same way, if one neighbour had a value in the last column; it now takes such segments in separate jobs. A page of only NULLs is stored as one run, and no longer as a bit for each row.

**Test.** `shapes::a_split_stores_nothing_for_added_columns`. The table of 1.7 MB now becomes 2.8 MB, with a peak of about 20 MiB. For compaction, `shapes::a_few_rows_with_a_value_in_the_last_added_column_do_not_widen_all_others`.

**Cost.** A wide segment is read once for every 2,048 columns of its pieces, and any segment once for every 32 pieces. The segment format changed.
