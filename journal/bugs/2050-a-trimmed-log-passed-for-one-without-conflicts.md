# A trimmed log passed for one without conflicts

**Found by** an independent test of commits under faults.

**How it showed.** A transaction's node was paused for 50 seconds, while another node added key 1. The transaction then added key 1 too, and committed.

**Cause.** Its lease had run out, so the log was trimmed beyond its snapshot. The check of keys found no entry, and took that for no conflict.
`SameView` and `SameSchema` did the same with an object whose tombstone had been collected, and a bookmark could name a version that was gone.

**Fix.** `parts::commands` finds the oldest version whose history a commit's checks need, and has the catalog refuse the commit with 72000 if that is below the watermark.
A new premise needs history unless it is listed as one that does not. A plain write needs none, so it still commits after a pause.

The refusal is that of a deletion of no rows, which every build's state machine has. A new rule in the state machine would have left a cluster exposed until its version rose.

**Test.** `a_trimmed_history_is_not_taken_for_one_without_conflicts` in `catalog-copy`.
