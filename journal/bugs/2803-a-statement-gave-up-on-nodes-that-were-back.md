# A statement gave up on nodes that were back

**Seen** on 12 nodes, of which one was killed and restarted every 10 seconds. Long statements failed with "no reachable replica", although never more than one node was down.

**Cause.** A statement took each node back at most twice ([1860](1860-replicas-that-restart-in-turn-were-taken-for-an-outage.md)), and attempts of under 20 seconds all counted as lost time.

**Fix.** [2800](../2800-one-rule-for-failures.md).

**Tests.** `a_long_query_outlives_dozens_of_single_deaths` in the simulation, and `replicas_that_restart_in_turn_are_no_outage_however_often_they_do`.
