# A commit outlasted its timeout

**How it showed.** `statement_timeout` did not end a `COMMIT` that compared its deleted rows on a disk that hung.

**Cause.** A commit ran outside the statement's guard, because a client that is told "canceled" must find nothing changed.

**Fix.** The commit heeds a cancel and the timeout itself, while it reads its premises, compares deletions, cuts or copies files, or waits for its node's copy of the catalog.
If the catalog has refused it before, it first has the catalog abort the intent, and reports success if a late duplicate got through. A saved commit only stops waiting.
The wait for the catalog's decision is not interrupted, since that would turn a timeout into an unknown outcome. It is within the deadline.

**Test.** The simulation: `hung_disks::statement_timeout_ends_a_commit_that_compares_deletions_on_a_hung_disk`.

**Cost.** A `COMMIT` can now end with 57014.

**What failed.** At first only the comparison was given up. The commit waited before that, for its node's own voter to tell it of the rival's version.
