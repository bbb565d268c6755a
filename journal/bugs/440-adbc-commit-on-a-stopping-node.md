# ADBC's commit failed on a stopping node, and was saved

**How it showed.** `commit()` raised 57P01 during a rolling restart, although it had taken effect.

**Cause.** The driver's commit ends one transaction and begins the next. A stopping node refused the second call.

**Fix.** A session that has just ended a transaction may begin another. Its statements get 57P01, and it does not keep the node from stopping. If the node has no place for that second call, the error is 40003.

**Test.** `tests/clients/test_flight_sessions.py`: `test_a_commit_on_a_stopping_node_succeeds`.

**Cost.** None.
