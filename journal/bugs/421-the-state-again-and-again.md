# A voter was sent the whole state again and again

**How it showed.** Suspected in [305](../305-the-catalog-on-disk.md). A test that holds a transfer up shows that the leader cuts off the entries which follow the state, so that it must send the state anew. Under a steady load that never ends.

**Cause.** Raft keeps entries for a voter that is being sent entries, but not for one that is being sent the state. 1,024 to 2,048 commits during a transfer were enough, however small.

**Fix.** `voter/trimming.rs` alone cuts the log. It waits for a voter that is being sent the state, until that has the entries in question, or the transfer fails. It waits no longer once the log has grown by 24 MiB plus what has been sent:
then the log grows faster than the voter can be sent anything.

**Test.** `catalog`: `a_voter_is_sent_the_state_once_however_many_small_commits_come_meanwhile`. It fails without the wait.

**Cost.** During a transfer the leader's log can be larger by the size of the state.

**A failed attempt.** The first version also kept the log for a dead voter, to which transfers begin all the time. `nodes_that_missed_much_catch_up_from_the_state` found that.
