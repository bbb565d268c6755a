# A lone statement got the rows of two policies at once

**Symptom.** While another session replaced a table's policy, `SELECT count(*)` gave 0 in 142 of 5,864 reads, although either policy showed one row. The recorded check found it.

**Cause.** A statement must pass the policies of its snapshot and of the newest catalog, so that an open transaction cannot outlast a change of rights. The newest catalog was taken just after the snapshot, even by the statement that took that.

**Fix.** That statement goes by its snapshot alone, which has every change that was confirmed before it began.

**Test.** `a_lone_statement_gets_the_rows_of_one_policy_while_that_is_replaced` in [open_transactions.rs](../../tests/rights/open_transactions.rs).
