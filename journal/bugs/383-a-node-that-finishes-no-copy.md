# A commit waited for ever for a node that finished no copy

**How it showed.** By reading, and then in tests, with a node that answers probes and nothing else.

**Cause.** A top-up and a cut waited without a limit for a node with no verdict against it. The write had a limit of 30 seconds, but each of its segments waited anew.

**Fix.** All three wait for at most 30 seconds. The writer's node then remembers for a minute that the other has *stalled*, and asks stand-ins instead. A copy that it does finish ends that.

**Test.** In `shards`, `a_commit_of_many_segments_waits_only_once_for_a_node_that_finishes_no_copy` and `a_commit_that_a_split_overtakes_waits_only_once_for_a_holder_that_cuts_nothing`.

**Cost.** A node that took over 30 seconds for a copy is left out for up to a minute. If no other can take its place, writes are then on two disks until repair adds the third.
