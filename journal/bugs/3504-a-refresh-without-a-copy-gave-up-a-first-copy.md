# A refresh without a copy gave up a first copy

**Found by** an independent test of connectors.

**How it showed.** `REFRESH PUBLICATION WITH (copy_data = false)` during a first copy left that table empty for good.

**Cause.** The option was applied to every listed table.

**Fix.** It concerns only the tables that the refresh adds (`listing.rs`).

**Test.** `subscriptions::drifts::a_refresh_without_a_copy_keeps_the_copies_that_are_due`.
