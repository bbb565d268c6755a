# A row outlived a delete in the round of its insert

**Found by** an independent test of the connectors.

**How it showed.** With a full identity and a publication without updates, a row that was inserted, updated and deleted within one round stayed.

**Cause.** Changes were folded by all columns, but found their row by our key. The delete's old tuple was not the insert's.

**Fix.** If a publication leaves out updates, deletes go by our key, and one that meets a new row has the round written first. Updates cannot (bug 3517), since rows may pass through each other's keys under a deferrable one (journal 3161). A skipped transaction leaves the same gap, so the round is written before it. A partition here now uses its parent's key.

**Test.** `subscriptions::identities::with_a_full_identity_our_key_finds_a_row_that_differs_and_all_of_it_is_written`.
