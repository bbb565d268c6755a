# A new membership met old policies

**How it showed.** One commit gave a group a policy and a member. That member's open transaction read every row.

Found by: an independent test of the promises.

**Cause.** Memberships were those of the newest catalog, and policies those of the snapshot.

**Fix.** See [2150](../2150-which-state-decides-rights.md). Taking the newest policies was not enough: a narrowed view leaked in the same way.

**Test.** `a_new_policy_holds_at_once` and `a_new_membership_reaches_no_outdated_definition` in [open_transactions.rs](../../tests/rights/open_transactions.rs).
