# ATTACH lost the rows that a policy hid

**Found by** an independent test of the core.

**How it showed.** The owner of a table with `FORCE ROW LEVEL SECURITY` attached it, and the rows that its policy hid from that owner were gone.

**Cause.** `ATTACH` copies the rows with an `INSERT .. SELECT` of its own, which was bound under the sender's policies.

**Fix.** No policy holds in any such step, those of `DETACH` and of emptying a partition included. None of them shows a row to the client. `ALTER TABLE` scans directly, and never had the fault.

**Test.** `attaching_a_table_keeps_the_rows_that_its_owner_cannot_see` in [other_names.rs](../../tests/rights/other_names.rs).
