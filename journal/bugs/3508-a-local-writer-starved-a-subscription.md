# A light local writer starved a subscription

**Found by** an independent test of connectors.

**How it showed.** Five updates a second here kept one update of 200,000 rows from ever committing.

**Cause.** The applier repeated the whole transaction after each 40001, with no precedence.

**Fix.** After a lost race it holds the other writers of those tables, as a rewrite does, before it takes its snapshot. A turn, as upserts take, is for one table and at most ten seconds.

**Test.** `subscriptions::progress::a_first_copy_ends_beside_truncates_and_a_large_update_beside_local_writes`.

**Cost.** Those writers wait during its next 20 commits, each for at most twice the time of the lost try and a second.
