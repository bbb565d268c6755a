# After a restart, Flight denied a commit that was saved

**How it showed.** A commit was saved, and its node restarted. The same commit, sent again, got 28P01, which says that nothing was written.
So did `BeginTransaction`, which is the second half of the ADBC driver's `commit()`.

**Cause.** The outcome of a commit is kept with its session, and every call of a session that is gone got the same error.

**Fix.** These two calls then get 40003. If the node is still down, the client sees a lost connection, which also means that the outcome is unknown.

**Test.** `tests/clients/test_flight_sessions.py`: `test_a_restart_does_not_deny_a_commit`.

**Cost.** A first commit of a session that is gone gets 40003 too, although nothing was written: the node cannot tell it from a second.
