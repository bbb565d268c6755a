# Voters that only the log named were neither told nor asked

**How it showed.** Two voters came back on disks from just after they had got their votes, and the first node was written off with `shardline gone`. The word reached only one of them, and the cluster never came up.

**Found by** running `a_voter_with_another_history_stops_and_keeps_its_log` over 100 seeds, of which one failed so.

**Cause.** A node's directory takes the voters from its memo and its stored state, which are written later than Raft's log. So the log named three voters, and the directory only the first node. The operator's word, and all requests to the catalog, go to the directory's voters.

**Fix.** A voter that starts adds the voters of its log to the directory. The first try only passed the word on to them. Then a leader was elected, but neither node asked it anything.

If both logs end in the joint configuration, the first node is still the only voter of its old half, and no leader can be elected without it. That is the loss of a cluster's only voter, and stays as it is.

**Test.** `an_operators_word_reaches_the_voters_that_only_the_log_names` in `simulation`. Without the fix, 3 of its 8 seeds fail.

**Cost.** Such a voter may ask a former voter in vain, until the feed says who the voters are. No format changed.
