# Another history, when its leader cannot be asked

**How it showed.** A first node on a disk from when it was alone made 40 commits, and then met the others again. It took entries from their leader, elected itself once more, and the two sound voters stopped instead.

**Cause.** A voter compares histories by a call to a new leader, and went on if that call failed. Its own requests were to make the comparison then, but a sole voter sends those to itself.

**Fix.** A voter also stops, before Raft sees the message, if a leader that is not deposed names an entry which cannot be in one log with the last that the voter has applied.

**Test.** `simulation`: the second half of `a_first_node_that_was_told_of_no_peers_serves_no_old_disk`, which failed before.

**Cost.** A comparison for each entry. It was not timed.

**Not mended here.** A lone node whose term is the higher one, as after more restarts: see [420](420-the-few-stop-and-not-the-majority.md). Histories that share their terms are told apart only by the digest.

**A deposed leader.** In seed 2 of `a_voter_with_another_history_stops_and_keeps_its_log`, the message of a deposed leader with another history arrived first, and all three voters stopped. A voter now compares its history with no leader that Raft will turn away.
