# A stale Flight handle named another statement

**How it showed.** After a restart, a prepared `SELECT` ran another cursor's `DELETE`.

**Cause.** Every session numbered its handles from 1, and a client without a token was given a new session unasked.

**Fix.** A session's handles start at a random number of 63 bits.

**Test.** `tests/clients/test_flight_sessions.py`: `test_logins_on_one_connection_have_their_own_sessions_and_handles`.

**Cost.** None.
