# CREATEROLE set an admin's password

**How it showed.** A role with CREATEROLE kept a transaction open until another role became an admin, set its password, and logged in as it.

Found by: an independent test of the guards.

**Cause.** The target was judged by the snapshot, and a change of a password conflicted with nothing.

**Fix.** The newest catalog must agree. The commit also names each role that the check looked at, as a `Redefine` to itself, which fails if that role has changed. This needed no new format. The price is a 40001 after a harmless change to one of those roles. Admins do not pay it.

**Test.** `the_right_to_manage_a_role_must_last_until_the_commit` in [open_transactions.rs](../../tests/rights/open_transactions.rs).
