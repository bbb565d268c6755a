# A staged COPY skipped every CHECK

**Found by** an independent check of the promises.

**How it showed.** After `BEGIN STAGED`, a `COPY` committed a row that broke a `CHECK`. Any write there could also add a row that fitted no partition.

**Cause.** A restore must not test its rows against a condition that reads the clock. That was decided by the kind of transaction, which any client may begin.

**Fix.** Only a `COPY` of a binary format or of Parquet, which is what a restore sends, skips anything. It skips the conditions that read the clock, the time zone or the user, or are volatile.
It also skips the test for a partition, since earlier backups that left one out still have its rows.

**Test.** `a_staged_transaction_tests_its_rows`.
