# No election ended on slow disks

**How it showed.** Tests whose nodes' syncs were held up got "the catalog cannot be reached" with all nodes running. With syncs of a second on three voters and the leader killed, none of three clusters had a new one after 56 seconds.

**Cause**, by reading. Raft's timers are constants, and run while votes are written. A voter syncs its vote, and may then hear nothing until the winner has synced the outcome and its first entry. After 1.1 to 1.6 seconds it stood itself, and all began again. A longer constant would break the promised delay of 5 seconds.

**Fix.** After it has written a vote, a voter asks for no pre-vote for three times as long as such a write takes, and for at most 10 seconds (`voter/backoff.rs`). It still gives its vote, and still takes over from a leader that hands over. The shorter of its last two writes counts. So nothing changes until two in a row have taken over a quarter of a second: not for a first election, nor after a single stall.

**Test.** `durability::voters_whose_syncs_are_slow_elect_a_leader`, and `only_two_slow_writes_in_a_row_make_it_wait_long` in `catalog`. Without the fix, no read succeeded within two minutes. With it, one did after 9 to 14 seconds in eight runs.

**Cost.** If a leader is lost just after a slow election, the next one can begin up to 10 seconds later.

**What remains.** An election takes about six syncs in a row, and the first one on slow disks may still fail. So the promised 5 seconds do not hold there, which the test reports as a known bug.
