# A late Flight write joined the next transaction

**How it showed.** A proxy broke the client's side of a connection and delivered its last write later. The client had rolled back and written again by then, and its commit saved the row twice.
Found by: an independent tester of the fixes in [925](925-adbc-fell-into-autocommit.md) and [927](927-an-idle-connection-could-not-write.md).

**Cause.** The ADBC driver names no transaction in an ingest or when it runs a prepared statement, so the call joined whichever was open. The old connection still had the session.

**Fix.** Connections are numbered as they are accepted, and a session keeps the number of the one on which a transaction last began or ended.
A call of that driver that names no transaction and comes on an earlier connection gets 55000 (`check_connection`). It leaves the open transaction and bound parameters as they are.

**Test.** `test_a_write_that_was_held_up_does_not_join_the_next_transaction` in `tests/clients/test_flight_sessions.py`. Its three cases failed before.

**Cost.** A proxy that ends HTTP/2 itself hides the client's connections, so since [962](962-adbc-could-not-write-behind-a-proxy.md) this check is not made behind one.
Other clients may use several connections, so they are not checked, and should name their transaction.
