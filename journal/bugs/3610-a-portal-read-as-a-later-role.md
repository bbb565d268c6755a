# A portal read as a later role

**Found by** an independent test of the clients.

**How it showed.** A portal that was bound under `SET ROLE ann`, and executed after `RESET ROLE`, gave rows that her policy hides.

**Cause.** A portal is bound again at its first Execute. Waiting portals were run before a change of the search path, but not of the role.

**Fix.** They are also run before a change of `role`, `session_authorization` or `row_security`.

**Test.** `rights::open_transactions::a_portal_reads_as_the_role_that_bound_it`.

**Cost.** None.
