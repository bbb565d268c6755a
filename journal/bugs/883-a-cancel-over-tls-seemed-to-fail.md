# A cancel request over TLS seemed to fail

Found by: an independent tester of the clients.

**How it showed.** With libpq 17 or later and TLS, psycopg's `cancel_safe()` always raised "unexpected eof while reading", although the statement was canceled.

**Cause.** The client waits for the server to end the connection of a cancel request. The node closed the socket without ending TLS first.

**Fix.** It shuts the connection down, which sends TLS's `close_notify`. The time limit on a connection's opening bounds the wait.

**Test.** `a_cancel_request_over_tls_is_ended_cleanly` in [security.rs](../../tests/security.rs), which failed before. In the tester's program 5 of 5 requests raised, and now none does.

**Cost.** One short record for each such request.
