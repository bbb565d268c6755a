# Commits waited for a paused node during a split

**How it showed.** With one node paused, adding nodes made INSERTs take 20 to 50 seconds.

**Cause.** From its second refusal on (551), a commit waited for every replica of every segment, also for one that was known to be silent.

**Fix.** A split refuses no such commit any more. A segment that has enough holders never waits long for a suspected node, and with three it does not ask one.

**Test.** `tests::copies::a_commit_that_two_splits_overtake_does_not_wait_for_a_shunned_replica`, in `shards`, forces the second refusal.
`growth::a_split_fails_no_commit_and_holds_none_up_even_while_a_node_is_paused`, in `simulation`, grows a whole cluster, but it passes without the fix too.

**Cost.** None.
