# A stall of six seconds failed a commit

**Found by** reading, as what [1040](../1040-a-verdict-is-advice.md) had left. A commit that had to compare deleted rows got 58000 once its node's disk had stalled for 6 seconds. Other statements outlast 14.

**Cause.** It could only wait or give up, and an answer is due within 10 seconds. Other nodes have since learned to compare for one whose disk is full, but nobody asked them here.

**Fix.** After those 6 seconds the comparison starts again, and other nodes are asked first. It changes nothing, so it can be repeated. If that does not help, the commit gives up at 14 seconds, like any statement.

**Test.** `other_nodes_compare_deletions_for_a_commit_whose_own_disk_hangs` in [late_commits.rs](../../crates/simulation/src/late_commits.rs), with and without a real conflict. It failed before.

**Cost.** Where no other node can compare either, the error comes at 14 seconds instead of 6, within the promised 20. No format changed.
