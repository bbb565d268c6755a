# A lone voter on a slow disk was never elected

**How it showed.** On a busy machine whose syncs took 0.1 to 0.3 seconds, four tests failed because a cluster of one did not come back after a restart. Its term rose about twice a second, for minutes.

**Cause.** So as not to wait for Raft's timer, a lone voter stood for election every 250 ms until it led. It wins once its vote is on the disk, which takes two syncs. By then it had stood again.
Raft's own timer would have done the same to a disk that is slower still.

**Fix.** The wait doubles after each try, up to 20 seconds, and the timer is off for a lone voter.

**Test.** `a_lone_voter_is_elected_although_its_syncs_are_slow`, in `catalog`.

**Cost.** None.
