# A commit had a deadline of its own

**How it showed.** On a node that was starved of CPU, a statement outside `BEGIN` got 40003 after 32 seconds.

**Cause.** From reading: both frontends commit at the end of a batch, after the statement has returned. That call was outside the statement's deadline, and so got a new one of 20 seconds.
The simulation commits within the statement, so it never saw that [612](612-most-disks-hang.md)'s shorter time for a commit did not apply on real nodes.

**Fix.** The session keeps the deadline of its latest statement for that commit, with at least 6 seconds left.

**Test.** The simulation: `deadlines::a_commit_at_the_end_of_a_batch_shares_the_deadline_of_its_statement`.

**Cost.** A statement that has waited long for the catalog gets 40003 sooner in a second outage.
