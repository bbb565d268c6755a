# A reader got a sound node declared lost

**How it showed.** Forty sessions that folded slow constants kept a node unwell until it was declared lost, and its replicas were moved.

**Cause.** They took all session threads, which cannot be taken back from a computation, and the probe of that pool found it stuck.

**Fix.** A session needs a turn for each stretch of work between two waits (`session/src/turns.rs`). One user gets `--threads` turns at once, all users together one more, and admins another.
The pool has one thread beyond those, so the probe is answered unless threads are really stuck. The verdict had also taken back the node's tickets. Now the node gives up those of a user
who has had no turn for two seconds, and claims them again afterwards. Letting session threads leave their pool would only have needed a larger crowd.

**Test.** The first two tests in `tests/hostile/fairness.rs`.

**Cost.** Three more threads on each node, and two semaphores each time a session wakes. No time was measured.
