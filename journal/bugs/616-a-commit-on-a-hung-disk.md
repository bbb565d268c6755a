# A commit that compared deleted rows waited for its hung disk

**How it showed.** A COMMIT got neither an answer nor an error while its node's disk was frozen.

**Cause.** It fetches the rival's deletion vector into the node's own cache, and nothing may cancel a commit.

**Fix.** Comparing deletions and cutting segments run in a task on the `short` threads, and the commit gives up when its node's disk is found to hang. Nothing is in doubt at that point. Racing the work on the same task would not do, since the call holds the thread that would notice.

**Test.** The simulation: `hung_disks::a_commit_that_compares_deletions_does_not_wait_for_its_own_hung_disk`.

**Cost.** One more task for each such step.
