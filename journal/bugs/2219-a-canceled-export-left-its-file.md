# A canceled export and a failed backup left files

**Found by.** An independent test of S3.

**Cause.** An export to one file did not look for a cancel after naming it. A backup learned which files the nodes had written only from their manifest, so it removed none if it could not read that.

**Fix.** The first looks, and the second lists the folder first.

**Test.** `test_an_export_that_is_canceled_and_a_backup_that_fails_leave_nothing` in `tests/clients/test_lake.py`.
