# A node was fenced by its own earlier start

**How it showed.** A voter started with its clock a day ahead and was stopped during the election. Every later start ended as fenced.

**Cause.** Only its witnesses knew that incarnation. The next process asked the leader, chose a lower number, and kept nothing of why it was fenced.

**Fix.** `catalog/memo` keeps the latest incarnation that a process knew of, its own or the one that fenced it, and the next start passes that.

**Test.** `simulation`: `a_start_with_a_wrong_clock_does_not_fence_the_next`.

**Cost.** One small write at each start. If the file is lost too, the node may end once.
