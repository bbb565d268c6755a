# A namesake's grants opened a revoked view

**How it showed.** A view was revoked and renamed, and a narrower one granted under its name. An open transaction then read the wide one again.

Found by: an independent test of the fix for 2151.

**Cause.** The search for the view's last grants went back from the newest entry of its name.

**Fix.** It follows the view forward from the snapshot, and likewise a schema. Grants after a replacement of its text do not count.

**Test.** `a_revoke_outlasts_a_rename_and_a_drop` in [open_transactions.rs](../../tests/rights/open_transactions.rs).
