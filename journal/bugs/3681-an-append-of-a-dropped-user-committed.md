# An append of a dropped user committed

**Found by** an independent test of the connectors.

**Symptom.** An append to Iceberg committed although its user was dropped or demoted while its query ran. An `INSERT` fails then.

**Cause.** The login is checked by the transaction's commit, and only if that has something to write.

**Fix.** It is checked before the append's commit too, for the rights that the user had when the statement began.

**Test.** `test_an_append_does_not_commit_once_its_user_has_lost_the_right` in tests/clients/test_lake_appends.py.

**Cost.** None.
