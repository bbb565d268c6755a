# AS OF doubted the time of a follower's absence

**How it showed.** A follower was down during the cluster's last commit. Once it led, `AS OF` gave 55000 for its whole absence, for good. The fix of [4292](4292-as-of-showed-a-commit-that-still-waited.md) had brought that.

**Found by** an independent test of fixes.

**Cause.** A follower took any commit that it applied late for one that had waited. A leader that saw no wait wrote nothing to clear that.

**Fix.** A commit that is older than the follower's process counts for nothing. And the guess ends if a leader is still heard two seconds later, since that one would have told of a wait by then.
An entry after each last commit would also have done it, for one more sync each. Still open: a voter that was cut off or paused, and leads within those two seconds.

**Test.** `the_absence_of_a_follower_leaves_no_doubt_when_it_comes_to_lead` in `simulation`.

**Cost.** None. No format changed.
