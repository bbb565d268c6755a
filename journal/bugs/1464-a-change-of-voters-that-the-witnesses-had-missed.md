# A change of voters that the witnesses had missed

**How it showed.** One more call in each round of compaction shifted the simulation's timing, and seed 8 of `random_faults_with_a_clone` ended with two histories. The bug was older than that change.

**Cause.** Of voters 1 to 4, number 1 was cut off and 4 was drained. Raft removes one voter with no joint configuration, and commits that change by the *new* majority, here 2 and 3.
Voter 3 then started from an old disk. Its witnesses, 1 and 4, were enough for four voters, and neither had heard of the change. The three elected a leader without the later commits.
Raft's argument, that the two majorities share a voter, fails when that voter has forgotten. [415](415-a-change-of-one-voter.md) had covered only witnesses that know of the change.

| Option | Cost |
|---|---|
| With four voters, require all three others as witnesses | One could no longer restart while another is down. |
| **Always change voters through a joint configuration** | One more entry for each change. |

A majority of the old voters then has the joint entry before the new ones decide alone, so some witness names them.

**Test.** `a_voter_on_an_old_disk_is_not_misled_by_those_that_missed_a_change_of_voters` in the simulation.
