# AS OF showed a commit that was still waiting

**How it showed.** With the followers' disks hung, a query counted one row. `AS OF` its time later counted two.

**Found by** an independent test of the fixes to history.

**Cause.** A commit got its time as it went into the log, and took effect only when a majority had stored it.

**Fix.** [The leader reports such waits afterwards](../4290-when-a-commit-took-effect.md), and their time gives 55000.

**Test.** `a_commit_that_waits_for_the_voters_disks_is_not_read_as_of_a_time_before_it_took_effect` in `simulation`.

**Cost.** A few bytes in each commit. The catalog has a new command and a new change, both from cluster version 10.
