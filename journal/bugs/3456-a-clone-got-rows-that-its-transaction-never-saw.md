# A clone got rows that its transaction never saw

**Found by** independent tests of storage and of sessions.

**How it showed.** With another client's `INSERT` before the `COMMIT`, a clone had one key twice under a primary key that its transaction had added. A clone and a bookmark of one transaction counted a row twice.
A user who left `BEGIN; CREATE TEMP TABLE c CLONE t` open read rows that were written after her role had been revoked.

**Cause.** A transaction that had scanned and written no rows took its clones at its commit. The check of a key, a bookmark and the check of rights all rest on the snapshot too.

**Fix.** The source must be unchanged unless the transaction stands alone and has no bookmark. Even then, no role and no grant on the schema may have changed ([3450](../3450-what-undrop-knows.md)).

**Tests.** `undrop::keys_and_bookmarks_are_of_the_rows_that_a_clone_gets`, `undrop::a_clone_that_stands_alone_takes_later_rows_only_if_nothing_ties_it_to_its_snapshot`, `undrop::random`.
`past_states::a_clone_is_of_its_transactions_snapshot` demanded the later rows after `BEGIN`, and now demands 40001.

**Cost.** A clone after `BEGIN` fails with 40001 while others write to its source.
