# Flight denied the saved commit of a client without a token

**How it showed.** A client that sends its password with each call committed, and its node restarted. The same commit, sent again, got 55000, and not the 40003 of an unknown outcome.

**Cause.** Such a client is given a new session without being told, so its session never counted as gone. The new one did not know the transaction.

**Fix.** A commit without a token, of a transaction that the session does not know, gets 40003.

**Test.** `tests/clients/test_flight_sessions.py`: `test_a_new_session_does_not_deny_the_commit_of_a_client_without_a_token`.

**Cost.** Such a commit gets 40003 even if nothing was written.
