# A former owner could still hand a table over

**How it showed.** In an open transaction, `OWNER TO` succeeded after the table had changed hands. Only the commit failed.

Found by: the random test of open transactions against PostgreSQL.

**Cause.** Grants and handovers were judged by the snapshot's lists alone.

**Fix.** They are tried on the newest lists too.

**Test.** `a_handover_takes_the_newest_right_to_create` in [open_transactions.rs](../../tests/rights/open_transactions.rs).
