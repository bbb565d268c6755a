# Asking who is down could use up a commit's last seconds

**How it showed.** By reading, while making the test of [387](387-a-commit-with-no-time-left.md) independent of the machine's speed.

**Cause.** The search for a stand-in asks the leader every 200 ms which nodes are down. A slow answer counted against the statement's deadline, beside the round itself, and so against the five seconds that are kept for learning the outcome.

**Fix.** These calls have a deadline of their own.

**Test.** `a_commit_that_waits_in_vain_for_replicas_keeps_the_time_to_learn_that_it_failed` now demands that all five seconds are left after the round, where it had only demanded 40001.
It accepts an unknown outcome only if the catalog then really took five seconds. `asking_a_silent_leader_who_is_down_takes_nothing_from_the_statements_time` makes the leader silent.

**Cost.** None.
