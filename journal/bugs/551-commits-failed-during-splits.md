# Commits failed while shards were split

**How it showed.** With no fault, adding nodes to a cluster of 40 made INSERTs fail with 40001.

**Cause.** The catalog refused a segment whose shard had been split. Shards are split one by one, so a commit was refused again and again, and gave up after eight tries.

**Fix.** The catalog finds such a segment's shard by its hashes. Only tries that changed nothing count toward the eight.

**Test.** `state::tests::splits::a_segment_that_names_a_shard_which_has_been_split_goes_to_the_piece_that_it_lies_in`, in `catalog`. An older test demanded the refusal, and now demands it of a segment that straddles the split.

**Cost.** None.
