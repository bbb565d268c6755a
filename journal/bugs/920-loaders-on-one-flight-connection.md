# Loaders on one Flight connection stopped each other

**How it showed.** Four threads loaded batches of 8 MB through one client. Nothing moved for 30 seconds, and two then failed with 08P01. Found by: an independent tester of the clients.

**Cause.** The connection's HTTP/2 window was no larger than one call's. A call that waited for room for its message filled it, so the call that had the room never got the rest of its own.

**Fix.** The connection's window covers those of all its calls. What they hold beyond one window is counted, as it arrives, with what the sessions of the connection's first user keep.
If there is no room, the call that holds most fails with 53200. Before a login, reading still stops at 192 KiB. A call that only looks at the start of its request no longer takes the rest out of that count.

**Tests.** `test_loaders_that_share_a_connection_do_not_stop_each_other` and `test_what_waiting_calls_have_sent_is_counted_and_is_never_loaded_in_part` in `tests/clients/test_flight.py`. Both failed before.

**Cost.** Each waiting call takes up to 128 KiB of that quota, and may fail if it is full. A call that is alone on its connection takes none.
Sixteen windows of 8 KiB would have needed no count, but would have held every load to 8 KiB for each round trip.
