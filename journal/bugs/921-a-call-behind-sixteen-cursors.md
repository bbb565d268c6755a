# A Flight call waited for ever behind sixteen cursors

**How it showed.** With 16 large answers partly read on one ADBC connection, `SELECT 1` got neither an answer nor an error. Found by: an independent tester of the clients.

**Cause.** HTTP/2's limit on streams was the limit on calls, so the next call waited in its client, unknown to the node.

**Fix.** A connection may have four more streams than calls in progress. Those wait in the node, for the same minute as for a place on the node, and then get 53200.
Refusing them at once would have failed clients that make many short calls side by side.

**Test.** `test_a_call_behind_the_unread_answers_of_its_connection_gets_an_error` in `tests/clients/test_flight.py`. It failed before.

**Cost.** A call behind sixteen that each run for over a minute now fails, where it used to wait. A connection may have 40 tasks, where it had 32.
