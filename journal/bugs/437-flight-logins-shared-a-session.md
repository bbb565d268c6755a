# Two Flight logins shared a session

**How it showed.** Two clients on one gRPC connection got the same token. The first's rollback undid an autocommit `INSERT` that had been acknowledged to the second.

**Cause.** A session was found by its connection and the text of the `authorization` header, also for a Handshake.

**Fix.** Each Handshake opens a session. Calls that bring no token cannot be told apart, so they may not `SET`, and join a transaction only by naming it.
Each reply to them offers a new token. Only the latest is valid, or the one given with the open transaction, and presenting it takes the session out of common use.

**Test.** `tests/clients/test_flight_sessions.py`: `test_logins_on_one_connection_..` and `test_calls_without_a_token_..`.

**Cost.** A client that never presents a token gets 55000 for `SET`, and for calls in a transaction that do not name it. If two such clients begin at once on one connection, one may get 28P01.
A connection keeps eight sessions, where it kept four.
