# A late join and a running node

Found by: an independent tester of the operator's tools.

**How it showed.** The catalog's leader was killed, ran for a second on an empty directory, and then started on its real one. In 4 of 4 clusters it was then `replaced` although it ran,
and every write on every node failed with 40001 until it was restarted once more. No row was lost.

**Cause.** A seed held the empty process's request to join until the election was over, and it committed after the real node's return. A join supersedes every member at its address.
No copy on a superseded node counts for a commit, but writers went on sending theirs to it, since it answered. Only a start made such a member active again.

**Fix.** A running node that sees itself superseded reports back, with the command of every start and the incarnation that it has. A fenced process is refused, as at a start.
Dropping the request when its caller dies would not do, since it may already be on its way to the leader.
The member that the late join made stays listed as `down` until it is drained ([900](900-a-drain-of-the-wrong-namesake.md)).

**Test.** `a_running_node_takes_its_place_back_from_a_late_join_at_its_address` in `catalog`, for a voter and for a node without a vote. It failed before.

**Cost.** Each node looks at its own record once for each version. Writes can still fail with 40001 in the moment before it has reported back. No format changed.
