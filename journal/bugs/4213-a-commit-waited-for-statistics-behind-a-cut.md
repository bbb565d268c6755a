# A commit waited for statistics behind a cut

**Found by** the simulation, in a search for the cause of commits that wait 12 seconds for a failure domain ([2448](2448-stalls-that-stay-open.md)).

**Symptom.** A lone write was under way when the leader's domain was cut off. In 3 of 48 seeds it took 5.4 seconds, where 5 are promised.

**Cause.** After the election its commit was done. It then waited two seconds for the table's keeper to publish statistics, and the keeper was behind the cut too.
The first guess, that the client tried the lost voters one after the other, was wrong.

**Fix.** That wait ends while this node has found any other silent. The report still goes out.

**Test.** `a_commit_that_is_under_way_waits_no_longer_for_a_failure_domain_than_for_a_node`.

**Cost.** For ten seconds after a node falls silent, a query just after a large write may be planned with the statistics from before it.

**Left.** The 12 seconds on a busy machine have not been seen again, and this explains only two of them. With 320 nodes on 7 cores, commits waited 3.8 seconds for the leader's machine. The known issue stays.
