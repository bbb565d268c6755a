# A deposed leader's commit index ended a sound voter

**How it showed.** Two voters had gone on from old disks, and the third, which had been written off, came back and ended with "another history", as it should. At the next election a sound follower ended with the same message. With only three voters, the catalog was then down until an operator wrote off the stale one again.

**Found by** the simulation `a_voter_with_another_history_stops_and_keeps_its_log`, once other changes had moved its timing. It failed for 9 seeds of 100 in this way.

**Cause.** The first guess, that the stale voter had answered for the leader, was wrong. A trace showed the new leader's first heartbeat with `leader_commit` T1-N1.70, an entry that it never had. openraft notes the `leader_commit` of every append, even of one that it turns away for its old term. Within one history that is harmless. The stale leader's append had reached a voter that had just started again, and so had no later figure. That voter won the election, and sent a heartbeat before its own first commit. The follower rightly found that the entry does not fit its log.

**Fix.** A deposed leader's append is given to Raft without its `leader_commit`. Whether a leader is deposed is now told by the vote on the disk, in both places that ask. Raft's metrics, which told it before, are empty for a moment after a start.

Leaving `leader_commit` out of the follower's check would have passed the test too. But Raft would still have been given another history's commit, and a heartbeat may be all that shows a leader of another history.

**Test.** `a_deposed_leader_with_another_history_ends_no_sound_voter` in `simulation`, whose slow disks widen the gap before the first commit. Without the fix, 2 of its 8 seeds fail.

**Cost.** None. No format changed.
