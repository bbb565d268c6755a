# SKIP could not pass a large row

**Found by** an independent test of connectors.

**How it showed.** A row of 10 MB stopped a subscription on nodes of 128 MiB for good, and so did one of a table that was not followed.

**Cause.** The connection refused a message by its length, before anybody knew whether it was wanted.

**Fix.** It hands on the first 64 bytes, which name the table, and drops the rest as it comes. The error is raised only for a change that would be applied.

**Test.** `subscriptions::progress::a_row_that_is_too_large_is_passed_over_if_it_is_skipped_or_not_followed`.
