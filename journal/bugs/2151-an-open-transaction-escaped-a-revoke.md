# An open transaction escaped a REVOKE

**How it showed.** It went on reading after a REVOKE of USAGE on the schema, after the object was revoked and then renamed or dropped, after a view got an owner without the privilege, and after it had itself granted something on the object. It could also hand a table to a role that had lost CREATE on its schema.

Found by: an independent test of the guards.

**Cause.** USAGE was asked only of the snapshot. The second check passed over objects that were gone, or whose grants the transaction had changed.

**Fix.** See [2150](../2150-which-state-decides-rights.md).

**Test.** The first three, and `a_handover_takes_the_newest_right_to_create`, in [open_transactions.rs](../../tests/rights/open_transactions.rs).
