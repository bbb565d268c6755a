# A spill file that hangs held the thread that answers clients

**How it showed.** Found by reading, and then shown by the test: a client whose answer had spilled got no error while the disk hung.

**Cause.** Session threads read, wrote and closed spill files themselves. A thread that is stuck there can notice neither a verdict nor a timeout, for any of its sessions.

**Fix.** Each hands those calls to a helper thread, and looks once a second whether its statement was stopped or the disk is known to hang. It never waits for a close. The wait for workers to decode an answer ends in the same way.

**Test.** `hung_files::a_client_whose_answer_is_in_a_spill_file_that_hangs_gets_an_error`, and the test in `memory/src/file_calls.rs`.

**Cost.** For a session thread, each such call costs a copy and two switches of threads, and the first starts a thread. This was not timed.
