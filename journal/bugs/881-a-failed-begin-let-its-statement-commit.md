# A failed BEGIN let the statement behind it commit

Found by: an independent tester of the clients.

**How it showed.** pgJDBC had a query timeout of a second, and its node was paused for 1.3. With `preferQueryMode=simple`, inserts that got 57014 and were rolled back were saved.
With `autosave=always`, acknowledged inserts were missing after the commit. And with no fault, a psql script of `BEGIN ISOLATION LEVEL SERIALIZABLE`, `DELETE` and `ROLLBACK` emptied its table.

**Cause.** The driver sends `BEGIN` or `SAVEPOINT` and the statement in one write. A cancel request applies to what is still in the socket, so it hit the first of the two and was then forgotten.
The statement committed by itself, or the driver went back to the savepoint before. A timeout or 53200 in the wait for memory could do the same. A `BEGIN` that was refused left the session outside a transaction.

**Fix.** A text of up to four `BEGIN`, `SAVEPOINT`, `RELEASE` and `ROLLBACK` statements, within 1 KiB, is parsed at once: it waits for no memory, and heeds no cancel or timeout.
After one of the first three, a cancel request stays in force if the client has already sent more. A `BEGIN` that is refused for its modes leaves a failed transaction.

A text that mixes them with other statements can still fail as a whole before any of it runs, as with a syntax error in PostgreSQL.

**Tests.** `a_cancel_passes_over_begin_and_savepoint_to_the_statement_behind_them` and `a_statement_behind_a_refused_begin_does_not_commit_by_itself` in
[raw_client.rs](../../tests/raw_client.rs). Both failed before, and the tester's programs now pass. No test covers the wait for memory.

**Cost.** A refused `BEGIN` needs a `ROLLBACK`, which it does not in PostgreSQL. The first word of each short text is read once more. Not measured. No format changed.
