# A drain waited for a derived table that could not be refreshed

**Seen** by reading, and then in a unit test. A hand-made derived table whose refresh fails, as on a row that divides by zero, keeps old files. A drain waited for those until the table had lagged for an hour.

**Cause.** Only the adviser's tables were dropped for failing. An admin's was tried again and again.

**Fix.** During a drain, such a table is dropped once it has lagged for three minutes, and has failed three times in a row, the last time for a row's values (class 22).
A lack of memory or a lost node never drops it, and neither does any failure without a drain.

**Tests.** `a_drain_does_not_wait_for_a_table_that_cannot_be_refreshed`, which was expected to fail, and `a_table_that_fails_is_kept_without_a_drain_or_if_the_cluster_is_at_fault`.
