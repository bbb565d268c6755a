# Two rollbacks that no node can tell

Both are open, and are known issues in the README.

**A voter that is restored with its memory.** It does not start, so it asks for no vote fence. Take three voters, of which the leader is out of reach. In one run, the second was paused and nothing was committed. In another, it acknowledged a commit and was then put back to the moment of that pause. The second and the third have the same state in both, and get the same messages. So they either elect a leader in both, or never replace a dead leader without an operator. A jump of the wall clock is a hint, but a restored machine need not see one.

**A first node with no `--join`, on a disk from when it was alone.** While it is cut off, it has the same disk, options and messages as a cluster of one that restarts, which must start by itself.

**Test.** `simulation`, expected to fail: `voters_that_are_restored_with_their_memory_lose_no_commit`, `a_first_node_that_was_told_of_no_peers_serves_no_old_disk`.

**Left to try.** When such a first node meets the others again, the sound majority may be the side that stops, if the lone node has the higher term ([418](418-another-history-without-a-call.md)). A sole voter that is called by an id which its history never gave could stop instead.
