# A test's twin clusters flushed at different moments

**How it showed.** `what_a_role_may_not_see_changes_none_of_its_answers_and_errors` failed in 2 of 27 runs on a crowded host. One cluster gave a `shard_skew` of 1.6, and the other NULL.

**Found by** running the tests of rights beside other work. The first suspect was the change to `AS OF`, which the test uses. Its log ruled that out.

**Cause.** The test was wrong. Inlined rows are flushed after 20 seconds, and a table has no skew until then. A run that took longer could ask between the two clusters' flushes.

**Fix.** If only one cluster has a skew, the test compares all else, waits for the other's skew, and then compares them as before. A difference that stays still fails it.

**Cost.** None. The product has not changed.
