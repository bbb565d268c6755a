# After a fault, ADBC's writes committed by themselves

**How it showed.** With autocommit off, a `DELETE` that was never committed emptied its table. Found by: an independent tester of the clients, in two ways.

**Cause.** In both, the driver is left without a transaction and names none, which a node took for autocommit.

1. The driver's commit or rollback ends with a call that begins the next transaction. That call was lost, timed out, or got 53200. Only an ingest that came first was refused, and not after a 53200.
2. As it connects, the driver asks whether the server has transactions. It takes any failure for a no, warns once, and makes commit and rollback do nothing.

**Fix.** A write outside a transaction gets 55000 while either may have happened (`check_autocommit`). Reads go on, and settle nothing.

1. After a transaction's end, and before the next statement, the session came on another connection, or an action was reset or got no place, or a beginning failed. That lasts until a transaction begins.
2. The call's `user-agent` is the ADBC driver's, and its session has not been sent that answer, or changed its connection between the answer and its first statement.

**Tests.** `test_no_write_commits_by_itself_when_the_next_transaction_could_not_begin` and `test_no_write_commits_by_itself_after_a_fault_while_the_driver_connects` in `tests/clients/test_flight_sessions.py`.
Both failed before. Also `test_a_driver_that_chooses_autocommit_may_write`.

**Left open, until [960](960-adbc-wrote-in-a-transaction-it-did-not-know-of.md).** If the node sends that answer in time, and the network holds it back beyond the driver's timeout without breaking the connection, the node sees the calls of a client that chose autocommit.
Only a reset of a stream that has already ended differs, and `h2` does not report that. Doubting every client that is idle for half of its timeout after connecting would refuse the writes of many that met no fault.

**Cost.** A client in autocommit whose connection is replaced before its first statement, as after half an hour of idleness, had to connect again to write, until [927](927-an-idle-connection-could-not-write.md). So must one that turned autocommit on just before.
A version of the driver that did not ask could write only in transactions.
