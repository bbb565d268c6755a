# A broken policy stopped a restore

**How it showed.** A policy named a type that had been dropped. The backup and its check passed, and the restore failed.

Found by: an independent test of backups.

**Cause.** The check only parsed policies, and the restore bound them.

**Fix.** A restore keeps such a policy as it was, failing the statements that it governs. Leaving it out could have opened rows.

**Test.** `a_policy_that_cannot_be_applied_comes_back_and_opens_no_rows` in [backups.rs](../../tests/rights/backups.rs).
