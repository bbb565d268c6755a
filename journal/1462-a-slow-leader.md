# A leader that is slow hands over

**Problem.** With its packets 0.9 seconds late, a leader made all writes take up to 18 seconds. With a disk that takes 1.5 seconds for any work, up to 14. No probe stalled, so it got no verdict.

| Option | Why not, or why |
|---|---|
| Lower the probes' limits | They apply to all nodes, and an overload already brings too many verdicts ([1040](1040-a-verdict-is-advice.md)). |
| Let followers time the leader, and call an election | A follower cannot tell its own slow link from the leader's, and an election costs more than a handover. |
| Hand over whenever commits are slow | When all disks are slow, leadership would go round, and each change needs several syncs. |
| **Hand over when commits are slow and a majority is clearly faster** | It needs a survey, which is made only after a slow commit. |

The leader reads two figures that it has anyway: its disk's longest recent wait, and the age of the last acknowledgment by a majority. Only if one is high does it time empty commits.
It then asks each voter for its disk's wait and the time of its link to the next voter, which leaves the leader's own link out. The heir is the fastest.

The first version missed the slow link once other changes had shifted the simulation's timing. We guessed that the survey timed out on that link, and made it run beside the last four commits. That was not the cause.
Raft refuses a write at once while the majority's last acknowledgment is old, and the leader had counted such a refusal as a prompt commit.

Statements then still waited for the former leader as an owner, until the new judge had found it slow. So it tells its heir, which quarantines it.

It then still missed the promised 10 seconds in most seeds with a slow link. We guessed that the first survey failed while the transport changed to detours. Logging the survey's figures showed that it succeeded, and found the leader fast.

| change, each on top of the last | seeds that keep the promise |
|---|---|
| none | link 2 of 8, disk 7 of 8 |
| Time two calls in a row. The link delivers in bursts, and a single call took 0.09 to 0.36 s | link 8 of 8, disk 7 of 8 |
| Read the leader's own disk after the five commits. Before them its probe may show nothing yet | 28 of 32 |
| Tell all voters, since the handover often fails and another wins the election | 28 of 32, and 52 of 64 |
| The new judge publishes that in a bulletin, so that running statements start again | 64 of 64 |

**Test.** `sluggish::a_leader_that_is_slow_is_replaced` in the simulation.
