# An election took six syncs

**Seen.** With syncs of a second, a killed leader was not replaced within the promised 5 seconds ([2500](2500-syncs-outside-rafts-core.md)).

**Cause.** Six syncs ran in a row: the candidate's vote, the others' votes, the winner's note that it had won, its first entry, and the same two on the followers.

| Change | Saves | Why it is safe |
|---|---|---|
| The note that a vote has won goes with the next write | two | It is no promise. Raft as published keeps only the term and the candidate, and a restarted leader does not resume here |
| A candidate asks for votes while its own is synced | one | It waits for that sync before it leads. It also waits before it testifies or confirms a fence: a voter that lost its disk learns from the candidate that it may have voted |

The first answer after a kill now came after 3 seconds, in each of two runs of `voters_whose_syncs_are_slow_elect_a_leader`.

**Left.** A leader that falls silent costs Raft's timer as well, so on such disks it should still take about 6 seconds. That was not measured. The test stays one that may fail, since it judges the real clock.
The simulations in which *every* call on a disk takes a second or more still fail as expected: a commit makes several such calls that are not syncs.
The winner could send its first entry while it syncs it, but 2500 says why the vote fence forbids that.

**Test.** `a_candidate_asks_while_its_vote_is_synced_and_its_win_costs_no_sync`.
