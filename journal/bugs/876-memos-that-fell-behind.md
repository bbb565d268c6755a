# Memos that fell behind

**How it showed.** By reading, after [671](671-an-old-catalog-beside-new-segments.md), and then in two tests. While the write of `shards/memo` hung, `catalog/memo` stayed as it was.
And a lone node whose `shards` had been deleted under it later started on an old `catalog` folder without a word, although it had confirmed a later commit.

**Cause.** Both files were written in one turn. The copy was kept open, so it was written to a file that no longer had a name. Neither was written again until the node saw a new version.

**Fix.** Each file has its own turn and its own loop, which also runs every four seconds while nothing changes. A copy that was deleted is made again, but never over another node's.
A deleted `catalog/memo` is not, since that is how an operator gives commits up.

**Tests.** `a_node_keeps_its_memo_while_the_write_of_the_copy_hangs` in `catalog`, and `a_node_whose_segments_were_deleted_under_it_still_notices_an_old_catalog_folder` in
[single_files.rs](../../crates/simulation/src/single_files.rs). Both failed before. Also `a_copy_that_was_deleted_is_written_again_but_not_over_another_nodes` in `catalog`.

**Cost.** An idle node wakes a thread for each file every four seconds, and makes one `stat` call. Not measured. A disk that hangs holds two threads for the memos, where it held one. No format changed.
