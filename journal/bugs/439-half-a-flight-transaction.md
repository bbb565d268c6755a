# Half an ADBC transaction was committed after a restart

**How it showed.** A transaction deleted rows and loaded them anew. The node restarted in between, the load committed by itself, and every row was there twice.

**Cause.** ADBC's ingest names no transaction. A client that had made no Handshake had no token, so it was given a new session without a word.

**Fix.** Every successful reply to a call without a token offers one, and the driver presents it from then on. A token whose session is gone gets 28P01.

The same ingest committed by itself when the reply to a commit or a rollback was lost, since the driver then begins no new transaction. If that call was cut off,
or the session's next call comes on another connection or after half of its `grpc-timeout`, such an ingest is now refused. Refusing it always would refuse a client that has just turned autocommit on.

**Test.** `tests/clients/test_flight_sessions.py`: `test_a_driver_without_a_handshake_..` and `test_an_ingest_does_not_commit_by_itself_..`.

**Cost.** After a restart such a client must connect again, as one with a Handshake always had to. One that has a timeout, turns autocommit on, waits and then ingests gets 55000 until it runs a statement.
