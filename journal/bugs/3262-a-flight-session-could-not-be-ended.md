# An idle Flight session held up a drain, and could not be ended

**How it showed.** By reading. Sessions over Flight SQL were not in `pg_stat_activity`, and ignored `idle_in_transaction_session_timeout`.

**Cause.** Both belonged to a connection, and a Flight session has none of its own.

**Fix.** A session is listed from its first call until it loses its connection. One that is terminated or times out is gone for its token, as after a restart, since clients already cope with that. It is idle only while none of its calls is under way, a download included.
The ADBC driver begins its next transaction within each commit. Such a transaction holds nothing until its first call, so it does not time out before that.

**Found on the way.** A session that lost its connection after a `SAVEPOINT` was only marked as failed, and so by the code kept its snapshot for up to a day. Now its savepoints go too.

**Tests.** Three in `test_flight_sessions.py`, on terminating, canceling and timing out.
