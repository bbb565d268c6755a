# A check against nobody

Found by: an independent tester of the operator's tools.

**How it showed.** `restore --check --dsn` with a mistyped password said "Checked". The backup had a row that was too long for that cluster, and its restore failed.

**Cause.** The error of the connection was dropped, and the check went on as if no cluster had been named.

**Fix.** The check fails with that error, and says how to check without a cluster. An empty DSN names none.

**Test.** `a_check_fails_if_the_cluster_that_it_names_does_not_answer` in [restores.rs](../../tests/restores.rs). It failed before.

**Cost.** To check a backup while the cluster is down, `SHARDLINE_DSN`, `PGHOST` and `PGPORT` must be unset. No format changed.
