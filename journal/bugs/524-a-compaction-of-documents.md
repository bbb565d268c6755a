# A compaction of documents passed the budget

**How it showed.** Forty COPYs of 3 MB left a compaction that took an idle node to 211 of 128 MiB, and did so again after each restart.

**Cause.** One column's chunk could take the whole pool. It was then copied into a buffer that grew by doubling. Compaction ran under no watch, so nothing stopped it.

**Fix.** Row groups are bounded ([523](523-a-sparse-wide-table.md)), and the buffer has its size from the start. Each round of compaction and each cut has an account and a watch of its own, and is stopped as a statement is. It is tried again later. No compaction starts while the node admits no statement.

**Test.** `shapes::documents_from_many_small_loads_are_merged`. The forty COPYs now end with a peak of 31 MiB.

**Cost.** On a node that is short of memory, a compaction may be put off or done again. A commit that must cut its own segments there may fail with 53200.
