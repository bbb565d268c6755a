# ADBC wrote in a transaction that it did not know of

**How it showed.** The reply to the call that begins a transaction timed out, or its connection broke without the node noticing. The application got an error and turned autocommit on.
Its next three writes were acknowledged, and none was saved. Found by: an independent tester of the fixes in [925](925-adbc-fell-into-autocommit.md) and [927](927-an-idle-connection-could-not-write.md).

**Cause.** The node had a transaction open and the driver had none. A call that names no transaction joins the open one, and nobody committed it.

**Fix.** A call of the ADBC driver that names no transaction joins only one that the driver has heard of (`has_heard_beginning`). Otherwise it gets 55000, and the transaction fails.
Reads are refused too, since they would all see one old snapshot.

- On the same connection, the driver has heard unless it has reset that call. `h2` does not report the reset of a stream that has ended, so `resets.rs` reads the heads of the frames itself.
- On another connection, it must have named the transaction, or acknowledged the two pings that follow the reply, within half of the call's timeout and without a reset.

The same mark closes what [925](925-adbc-fell-into-autocommit.md) left open: an answer that is held back beyond the driver's timeout as it connects.

**Tests.** `test_no_write_joins_a_transaction_whose_beginning_was_not_heard` in `tests/clients/test_flight_sessions.py`. Its first three cases failed before, as did the last case of
`test_no_write_commits_by_itself_after_a_fault_while_the_driver_connects`. `test_a_driver_may_write_at_once_in_each_of_many_transactions` shows that nothing is refused without a fault.

**Not used.** To refuse every call that names no transaction: the driver's ingest and its reused cursors never name one.
To rely on the pings and the timeout alone: the node cannot see how much of the timeout a call has spent on its way.

**Cost.** Two pings for each transaction of the ADBC driver, for which no call waits. A client whose connection is replaced within those two round trips may have to roll back.

**Still open.** A proxy that ends HTTP/2 itself answers the pings and keeps late resets to itself. If a reply is lost beyond it, the node gets the same bytes as from a client that has heard.
The test's case `hide` shows that, and is expected to fail.
