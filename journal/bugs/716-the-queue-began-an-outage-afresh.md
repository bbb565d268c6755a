# The queue began an outage afresh

**How it showed.** With all replicas of a shard cut off, a query got its error after 40 seconds.

**Cause.** Inferred from its log: after five failed attempts it gave way and queued. The leader did not list all three nodes as down yet, so the queue took the wait for progress and restored the deadline.

**Fix.** The queue also counts the nodes that its own node has found silent. And when a node fails a statement again in the same outage, all time since the last failure counts, that in the queue too.

**Test.** The coordinator's `a_wait_in_the_queue_does_not_start_an_outage_afresh`, for the second part.

**Cost.** None known.
