# The lag was zero while the source worked off its log

**Found by** an independent test of connectors.

**How it showed.** `lag_seconds` was under one while a row of over 20 seconds was missing.

**Cause.** The time of a keepalive was taken for the age of the tables. But a WAL sender answers while it is far behind.

**Fix.** Each look at the source notes the end of its log and its time. The tables are as of that time once the stream has passed that end, or as of the last transaction's commit.

**Test.** `subscriptions::progress::the_lag_is_never_less_than_the_age_of_a_missing_row`.
