# A shard with a lost file was not split

**How it showed.** [Entry 548](548-one-lost-file-stopped-growth.md) left it open: a cluster that grew meanwhile was less even. Small segments next to a lost one were never merged either.

**Cause.** A split needs every segment cut, and a file that no node has cannot be cut.

**Fix.** The split lists such a file in each new shard, as a *part* with a narrower range of hashes. So queries on any of those shards still fail with XX001. If the file comes back, a scan first hashes
its keys, and reads only the part's own rows. Compaction then gives each part a file of its own. The table's count of rows, by which a backup is checked, stays exact throughout.
Compaction merges the segments on either side of one that is lost.

**Options.** Listing the file under one new shard would have let the others answer without its rows. Failing scans until the parts are rewritten would have failed older snapshots for good.

**Test.** `tests::losses`, in `shards`; `copies::a_lost_file_holds_up_no_move_and_no_split` and `copies::files_that_are_put_back_after_their_shards_were_split_give_each_row_once`.

**Cost.** The `catalog` and `wire` formats changed: a listing says whether it is a part, and has its hashes at a fixed width, which makes up for that byte. The views count each part as a segment.
While a part is lost, compaction looks at its table every two seconds. Once it is back, the file is read, and may be copied, once for each part.
