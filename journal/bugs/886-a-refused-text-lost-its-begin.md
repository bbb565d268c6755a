# A refused text lost its BEGIN

Found by: an independent tester of the fix in [881](881-a-failed-begin-let-its-statement-commit.md).

**How it showed.** `BEGIN; LOCK TABLE t` was refused with 0A000. A client that went on had its `DELETE` committed, and its `ROLLBACK` undid nothing.

**Cause.** A text is parsed whole before any of it runs, and what Shardline lacks is often refused there. PostgreSQL would have run the `BEGIN`.

**Fix.** A simple query that has a `BEGIN` or `START TRANSACTION` and is refused as a whole leaves a failed transaction. After a syntax error (42601) the session stays idle, as in PostgreSQL.

**Left.** A `BEGIN` in a message that is too long to be read still opens nothing, since the node discards it unseen. To fail a block for every such message would demand a `ROLLBACK` of clients in autocommit. The same test expects this to fail.

**Test.** `a_refused_text_with_a_begin_leaves_a_failed_transaction` in [raw_client.rs](../../tests/raw_client.rs) failed before.

**Cost.** Such a text needs a `ROLLBACK`, as when one of its statements fails while it runs. No format changed.
