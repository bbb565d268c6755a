# Two old disks vouched for each other

**How it showed.** Two of five voters returned on old disks while the third that had a commit was cut off. The commit was lost.

**Cause.** Any three other voters counted as witnesses for a starting one, also those that were starting themselves.

**Fix.** A witness counts once it is *recovered*: its log has reached its own vote fence since it started. Without enough of those, all voters must testify, or an operator names the missing one with `shardline gone`. If most disks are empty, that word is needed too. The code for a start moved to `voter/recovery.rs`.

**Test.** `simulation`: `two_voters_on_old_disks_wait_for_the_one_that_remembers`, `no_mix_of_faults_loses_a_commit_that_one_voter_still_has`, `an_operators_word_brings_back_one_whole_copy_beside_two_empty_disks`. `identity::a_voter_says_whom_it_waits_for_and_starts_on_an_operators_word`. `the_cluster_restarts_without_its_leader` asserted the unsafe start: it now asserts the wait, gives the word, and checks the same as before.

**Cost.** Availability. With one of four or five voters down, two others that restart at once, or a restart of all, now wait for it or for the word, without limit. Before, they served after an election. A restart of all with one empty disk takes 8 seconds more with four or five voters, as it did with three. The wire format changed.

**Not mended.** A voter that is restored with its *memory* looks, to itself and to all others, like one that was paused and has yet to get the entries. It asks for no vote fence. Only a catalog that waits for all voters at every election could cover that.
