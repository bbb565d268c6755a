# ADBC could not write behind nginx or HAProxy

**How it showed.** With no fault, most jobs behind nginx (`grpc_pass`, `keepalive`) failed with 55000 or 25P02, and so did half of those of four clients behind HAProxy. Nothing acknowledged was lost.
It came with [925](925-adbc-fell-into-autocommit.md), [927](927-an-idle-connection-could-not-write.md), [960](960-adbc-wrote-in-a-transaction-it-did-not-know-of.md) and [961](961-a-late-flight-write-joined-the-next-transaction.md).
Found by: an independent tester of those fixes.

**Cause.** They take the node's connection for the driver's. A proxy passes the driver's `user-agent` on, but sends each call on any connection of its pool.
And nginx closes an idle connection on which a ping arrives, which undid the transaction that had just begun.

**Fix.** A call counts as the ADBC driver's only if the first settings of its connection do not mention `ENABLE_PUSH` (`mentions_pushes`). The driver's are empty, and both proxies turn pushes off.
Any other call is treated like that of any other client: no pings, and none of the checks that are for this driver alone.

**Tests.** `test_a_driver_may_write_behind_a_proxy_that_takes_no_pings` and `test_a_proxy_may_spread_the_calls_of_a_driver_over_its_connections` in `tests/clients/test_flight_sessions.py`. Both failed before.

**Not used.** To drop only the pings: four clients still failed, since the proxy changes their connections all the time.

**Cost, and still open.** Behind such a proxy the faults of 960 and 961, and the second of 925, are open as they were before those fixes (but see [963](963-a-proxy-that-closes-every-connection.md)). So is the first of 925, if the call never reaches the node and the next comes on the same connection.
The cases marked `BEHIND_A_PROXY` show the row that is saved twice, and the case `hide` shows 960. They are expected to fail.
The sign is a habit and no rule. A proxy that does not mention pushes is taken for the driver, and may get these errors. A later driver that mentions them would lose the checks, which the tests of those fixes would show.
