# A stopping node ended in the middle of a driver's commit

**How it showed.** With a second between the two calls of a driver's commit, the first was saved and the second found no node. The client got an error for a commit of an orderly stop.

**Cause.** Between the calls the session has no transaction, so the node thought itself idle, and ended after 250 ms.

**Fix.** A session that has committed, and is still connected, counts as work until it goes on, for at most 5 seconds.

**Test.** `tests/clients/test_flight_sessions.py`: `test_a_stopping_node_waits_for_the_second_half_of_a_slow_drivers_commit`.

**Cost.** A client that commits and begins nothing holds up a stop by up to 5 seconds, within the grace.
