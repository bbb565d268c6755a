# A write whose majority finished no copy got its error late

**How it showed.** It was the cost of [392](392-a-majority-that-finishes-no-copy.md), and a known issue: 30 seconds for each attempt, where the error is promised within 30.

**Cause.** A copy got 30 seconds without progress whether or not the write needed it. And the failover took the long attempt for one that had been working, and granted another.

**Fix.** Without a majority, a copy gets the 20 seconds that any statement may spend without progress. If no stand-ins make up for it, the error is marked as overdue, and is not tried again.

**Tests.** `a_write_whose_majority_finishes_no_copy_goes_to_stand_ins_or_fails` in `shards`, which was expected to fail on its time, and `an_attempt_that_has_waited_out_the_statements_time_is_the_last` in `coordinator`.

**Cost.** A write that needs a replica whose sync of one file takes 20 to 30 seconds now fails, if no others can stand in. Errors have one more field on the wire, and in the catalog, which keeps the outcomes of commits.
Stand-ins that also finish no copy still add their own waits.
