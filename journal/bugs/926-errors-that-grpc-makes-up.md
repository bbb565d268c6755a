# A Flight write that timed out in its client was saved

**How it showed.** An `INSERT` in autocommit raised `CANCELLED` or `TIMEOUT`, and its row was there. Found by: an independent tester of the clients.

**Cause.** The client's gRPC makes these errors up, and does not wait for the node.

**Not fixed.** No node can fix it: the reply to a commit may be on its way when the client gives up, and nothing that the node sends after that is read. Refusing to commit late in a call's timeout would only make it rarer.
These errors have no SQLSTATE, and mean what a lost connection means. The documents now say so.

**Test.** `test_a_write_that_times_out_in_its_client_is_not_saved` in `tests/clients/test_flight_sessions.py` holds the reply back, and is expected to fail.
