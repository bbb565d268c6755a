# A statement ended nodes again and again

**Found by** an audit of checks that had been eased, and then shown on real processes.

**Symptom.** On machines with less memory than `--memory` says, one query ended nodes about 190 times in 90 seconds.

**Cause.** Each death was taken for a restart that had nothing to do with the statement. The only bound was 32 attempts for each node.

**Fix.** The statement is held back as a control, and is ended if nodes die only while it runs ([3750](../3750-telling-a-crash-from-a-restart.md)). The same query now ended nodes 5 times.

**Test.** `a_statement_under_which_nodes_keep_dying_is_ended_after_a_few_deaths` and `a_long_query_outlives_bursts_of_deaths_with_calm_between_them` in the simulation, and the tests of `failover/crashes.rs`.

**Cost.** An innocent statement that meets three deaths without a milestone waits up to 12 seconds, and keeps its ticket meanwhile. Under endless deaths at random times, up to 2 in 1,000 such statements are ended wrongly.
