# An ADBC connection that was closed while idle could not write

**How it showed.** With autocommit on, a proxy closed the idle connection before the first statement. From then on every write got 55000, and so did `EXPLAIN SELECT 1`.
It came with [925](925-adbc-fell-into-autocommit.md). Found by: an independent tester of that fix.

**Cause.** Only a statement on the same connection proved that the driver had heard that there are transactions. And all but queries and session commands counted as writes.

**Fix.** After that answer the node sends two pings of HTTP/2, one after the other, since the first may overtake the answer. A client that has acknowledged both has read the answer.
That counts if it took less than half of the call's timeout. What is a write is now decided by `Parsed::writes`.

**Not used.** That a connection stayed up for long, or was closed in good order, proves nothing: a network may drop all in silence, and a proxy closes in good order too.

**Tests.** `test_a_driver_in_autocommit_may_write_after_its_unused_connection_was_closed` and `test_a_driver_that_may_not_write_may_explain` in `tests/clients/test_flight_sessions.py`. Both failed before.
The new fault `lose` shows that an answer which is sent and never arrives still stops the writes.

**Cost.** Two pings for each ADBC connection, for which no call waits. A client must still connect again to write if its connection breaks within those two round trips,
or if it turned autocommit on and its connection was replaced before its next statement.
