# A recovery undid a REVOKE and repeated a sequence

**Found by** an independent test of the known issues.

**How it showed.** All voters were destroyed just after a `REVOKE` and 5,000 draws. After `shardline recover` the user read the table again, and the sequence gave the same numbers.

**Cause.** Standbys fetched the log twice a second, and nothing waited for them.

**Fix.** Changes of definitions and roles wait for a standby. So does a draw that goes further than a recovery skips ([3700](../3700-what-a-recovery-must-not-undo.md)).

**Test.** `a_recovery_undoes_no_change_of_rights_and_repeats_no_value_of_a_sequence` and `standbys_that_are_down_hold_up_one_change_at_most`, in the simulation.

**Cost.** With six nodes or more, such a statement takes two more round trips and a sync. If all standbys hang, one takes two seconds. One new request, from cluster version 10.
