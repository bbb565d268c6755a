# Any staged binary COPY passed for a restore

**Found by** a review of the fix for [2052](2052-a-staged-copy-skipped-every-check.md).

**How it showed.** After `BEGIN STAGED`, a binary `COPY` committed a row that had no partition, or that broke a `CHECK` which calls `now()`.

**Cause.** A restore must take such rows back, and the node guessed from the format that it was one.

**Fix.** A restore says so, with the setting `shardline.restores_rows`. Without that, every row passes every test. The setting reaches only tables that the transaction has made, like `NOT VALID` in PostgreSQL.

**Test.** `a_staged_transaction_tests_its_rows` in [partitions.rs](../../tests/partitions.rs).

**Cost.** The `restore` of an earlier release does not say it, and gets 23514 for such rows from a newer cluster.
