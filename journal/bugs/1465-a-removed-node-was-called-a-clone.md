# A removed node was told that it had a clone

**How it showed.** In seed 40 of `random_faults_with_inlined_commits`, a drained node was removed while it was cut off. When it started again it ended with `this process is fenced`, although it had no clone.

**Cause.** Its wall clock had jumped, and it had lost power. The catalog forgets a removed member's incarnation, so the leader named none, and the process chose one below the last that its peers knew.

**Fix.** The leader answers a removed member's question with the error that the next step would have given: it was removed from the cluster.

**Test.** That seed.
