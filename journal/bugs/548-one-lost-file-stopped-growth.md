# One lost file stopped all growth

**How it showed.** With one file lost everywhere, nodes that were added got no replica.

**Cause.** Its shard could never be cut, and moves wait for all splits. The failing cut also wrote garbage every two seconds.

**Fix.** The rebalancer withdraws that shard's cuts, so it moves and is compacted like any other. Old replicas become stand-ins (540), so lost or replaced nodes no longer
stay among its replicas. Once the file is back or its table is dropped, the shard is cut to the others' width. A compaction passes over a shard whose file is lost, and does the table's others.

**Left open.** Until then that shard was not split. [Entry 384](384-a-lost-file-stopped-a-split.md) mends that.

**Test.** `copies::a_lost_file_holds_up_no_move_and_no_split` and `copies::a_lost_file_holds_up_no_compaction_of_other_shards`.

**Cost.** During a split a voter reads all listings every 10 seconds.

**A changed test.** `repair::a_segment_that_is_missing_everywhere_..` demanded that the move stay stuck. It now demands that the move ends, that XX001 stays, and that the files can still be put back.
