# A commit took a new stand-in for one that was dropped

**How it showed.** With syncs of 2 seconds on two nodes of five, a write through one of them took 24 to 36 seconds in most runs. Through a sound node it took 8.

**Wrong guesses.** First, that the write waited `STRAGGLER_WAIT` for the node's own replica. But the node was avoided, and owned no shard. Timing `INSERT` and `COMMIT` apart showed 5 and 23 seconds.
Second, that the node's feed waited for its own slow voter, since one wait was twice `VOTER_ANSWER`. A trace of its syncs showed new segments arriving during the commit.

**Cause.** An owner had appointed a stand-in. The coordinator's copy of the catalog was behind, and did not list it. The commit concluded that this holder had been dropped,
found too few copies, and had the two slow replicas fetch each file.

**Fix.** A replica's generation is the version that made it. The commit first reaches the newest generation among its holders.

**Test.** `absences::a_write_through_a_node_whose_syncs_are_slow_goes_around_it`.
