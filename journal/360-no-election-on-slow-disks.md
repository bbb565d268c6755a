# No election ends on slow disks (open)

**How it showed.** Tests whose nodes' syncs were held up got "the catalog cannot be reached" with all nodes running. With syncs of a second on three voters and the leader killed, none of three clusters had a new one after 56 seconds.

**Cause**, by reading. A candidate syncs its vote, and then each voter syncs its own before it answers. Both must fit into an election timeout of 1.1 to 1.6 seconds, or another election begins.

**Not fixed.** The timeout would have to grow with the time that a vote takes to write, but it is a constant of a running Raft. A longer constant would break the promised delay of 5 seconds. No fix was tried.

**Test.** `durability::voters_whose_syncs_are_slow_elect_a_leader`, which is expected to fail. It does require a leader once the disks are fast again.
