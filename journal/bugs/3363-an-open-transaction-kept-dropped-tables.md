# An open transaction kept its role's dropped tables

**Symptom.** A transaction that began before `REASSIGN OWNED` or `DROP OWNED` still read the role's dropped tables as of an earlier time.

**Cause.** Each need is checked against the snapshot and against the newest catalog. The second check looked the table up among the snapshot's live tables, found none, and took that for no change.
A table that was dropped after the snapshot had the same flaw: it went by its grants at the drop, and not by those that its past state has since got.

**Fix.** Both take the rights from the newest catalog: those of the table if it has been brought back, or else of its last past state. With neither, it has no owner.

**Test.** `an_open_transaction_loses_the_dropped_tables_that_its_role_gives_up` in [past_states.rs](../../tests/past_states.rs).
