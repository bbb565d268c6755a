# A commit that had waited for replicas ended with an unknown outcome

**How it showed.** Once, on 400 busy nodes, while shards were split and one node was paused, a COMMIT gave 40003 after 37 seconds. It was not seen again at that size, so that this was its cause is inferred.

**Cause.** A round of a commit that achieves nothing counts against the statement's deadline, by up to 12 of its 20 seconds. After two, the next proposal was sent with no time left to hear its answer.
[551](551-commits-failed-during-splits.md) and [552](552-commits-waited-for-a-paused-node.md) made such rounds rare, but not impossible.

**Fix.** A round never takes the last five seconds, which are for learning the outcome. The client gets 40001.

**Test.** `a_commit_that_waits_in_vain_for_replicas_keeps_the_time_to_learn_that_it_failed`, in `shards`.

**Cost.** None.
