# A former voter waited for itself before each piece of the catalog

**How it showed.** In a recorded run under overlapping faults, two nodes that had lost their votes while they were down took 36 and 48 seconds to serve after a restart, where the others took 5.
The catalog had 8 MB. Meanwhile a shard had no reachable replica, and statements failed with 58000. The time grows with the catalog, so a large one would break the promised 120 seconds.

**Cause.** A node that takes itself for a voter reads from its own voter first, which waits a second to catch up before it refers the node to another. No leader calls a former voter, so it never
catches up. And the node learns that it has no vote only when the whole update has come, in pieces of 256 KiB.

**Fix.** The later pieces of an update are asked of the voter that gave the first.

**Test.** The catalog's `a_node_that_lost_its_vote_while_it_was_down_does_not_wait_for_its_own_voter`.

**Cost.** None known.
