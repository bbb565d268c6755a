# A test raced the cut of the log

**Found by** CI. `a_voter_is_sent_the_state_once_however_many_small_commits_come_meanwhile` waited for two minutes in vain.

**Cause**, by reading. The test stops a voter, makes 150 commits, starts it, and waits for the transfer of the state. But Raft postpones a purge while a call to that voter names the entries, and such calls fail only every 100 ms or more.
On a fast disk the voter is back before that. It is then sent the log, which is right, and no transfer begins. With its files in memory, the test hung in 9 runs of 12.

**Wrong guess.** It first failed just after [2500](2500-syncs-outside-rafts-core.md) had moved purges into a task, so we suspected a lost purge.

**Fix.** The test waits for the cut before it starts the voter, as its two neighbours do. It asserts all that it did.
