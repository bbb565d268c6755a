# A REVOKE reached open transactions late

**Found by** an independent test, from a known issue.

**How it showed.** About 30 of 100 queries that were sent after the `REVOKE` read the table. A test had been given an extra login to hide that.

**Cause.** The statement went by its node's copy of the catalog.

**Fix.** [Each statement asks the leader, and a commit checks its privileges again.](../3601-a-revoke-in-an-open-transaction.md) The extra login is gone.

**Test.** `rights::open_transactions::a_revoke_holds_on_every_node_once_it_is_acknowledged` and `the_privileges_of_a_write_must_last_until_its_commit`.

**Cost.** A round trip for each statement in a transaction, and a new premise in cluster version 10.
