# A canceled COPY waited for a thread

**How it showed.** A `COPY FROM STDIN` was canceled while another session of its user computed. Its write ended, but its client heard nothing until that other statement was over, and it kept its place among the node's COPYs.

**Cause.** Receiving rows was work that only a full turn polls ([579](579-a-canceled-statement-waited-for-a-thread.md)), and the end of the write was noticed only when the next batch was pushed.

**Fix.** The connection waits for the rows, in full turns, and for the end of the write, in any turn (`server/src/postgres/connection.rs`). A Flight ingest does the same.

**Test.** `a_canceled_copy_says_so_while_another_session_of_its_user_computes` in `tests/hostile/fairness.rs`, and `test_a_canceled_ingest_..` in `tests/clients/test_flight_sessions.py`.

**Cost.** A COPY that fails or times out now says so at once, and not after the client's next rows. Those are skipped, as after any error in a COPY.
