# A commit kept too much time for giving up

**How it showed.** The simulation's `a_commit_whose_calls_each_wait_for_the_catalog_is_answered_in_time` got its 40003 after 30.1 seconds, in one of 25 seeds.

**Cause.** By adding up: 15 seconds of waiting for the catalog, 10.5 for three silent holders of a deletion vector, and the 5 that a commit always kept for aborting its intent.

**Fix.** Once the error is due, the commit keeps only 2 seconds for that. So the sum is 27.5.

**Test.** That test, whose longest wait in 36 seeds is now 27.2 seconds, and `a_round_that_finds_all_holders_silent_leaves_time_to_give_up_within_the_promise` in `shards`.

**Cost.** Such a commit gives 40003, and no definite error, if the catalog then needs more than 2 seconds.

`a_commit_that_waits_in_vain_..` demanded five seconds whatever its round had taken, which this change made false on a busy machine. It now demands what the rule above keeps.
