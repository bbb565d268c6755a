# A temporary view kept a role from being dropped

**Found by** an independent test of rights.

**How it showed.** `DROP USER` gave 40001 for as long as that user's session had a temporary view. A grant on one kept any other role too.

**Cause.** The voters spared temporary tables, but not views, which the admin's statement cannot see.

**Fix.** From cluster version 10 on they spare all that is in a temporary schema.

**Test.** `rights::open_transactions::nothing_temporary_keeps_a_role_from_being_dropped`.

**Cost.** None.
