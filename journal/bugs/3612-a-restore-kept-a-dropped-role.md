# A restore kept a role that had been dropped

**Found by** an independent test of the tools.

**How it showed.** `DROP USER` ran while a restore was granting to that user. Both succeeded, and no later backup could be restored.

**Cause.** The roles that a piece names are not checked, since they may come with the last commit. That commit did not look at the pieces.

**Fix.** From cluster version 10 on, the commit that shows a stage checks the owners, grantees and policies of all that it shows.

**Test.** `rights::open_transactions::a_restore_fails_if_a_role_that_it_names_is_dropped_first`.

**Cost.** That commit reads each restored definition once.
