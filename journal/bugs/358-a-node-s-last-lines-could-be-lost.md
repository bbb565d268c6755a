# A node's last lines could be lost

**How it showed.** By reading. Tests look for "stopped" in the log of a node that has ended.

**Cause.** A thread of its own writes the log. Others wait 100 ms for their lines, and not at all once one has waited in vain. Nothing waited for that thread when the process ended.

**Fix.** A node that ends waits up to 5 seconds for the lines that are left (`shardline/src/logging`).

**Test.** `a_flush_waits_for_the_lines_that_their_threads_did_not_wait_for`. It tests the wait, and not that the node uses it.

**Cost.** A node whose log hangs ends 5 seconds later.
