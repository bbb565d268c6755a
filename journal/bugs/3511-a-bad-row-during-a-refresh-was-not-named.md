# A bad row during a refresh was not named

**Found by** an independent test of connectors.

**How it showed.** The subscription stopped without the five good transactions before the bad one, and without a position for SKIP.

**Cause.** While tables join, nothing may commit before their snapshot, so the round could not be halved. Each attempt took a later snapshot.

**Fix.** After such a failure the other tables first go up to that snapshot alone.

**Test.** `subscriptions::progress::a_bad_row_during_a_refresh_is_named_and_the_earlier_ones_arrive`.
