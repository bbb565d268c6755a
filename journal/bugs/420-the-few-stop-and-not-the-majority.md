# The few stop, and not the majority

**How it showed.** A first node with no `--join` went on alone from its oldest disk. When the network healed, it could be the sound nodes that stopped.

**Cause.** It was a leader, so it told whoever asked that they had another history, and they believed it. With the higher term, its testimony also counted as the latest. And it had no address
at which to ask those that called while it started. So once it had lost its vote, and no entries were sent to it, it went on alone even within reach of the others.

**Fix.** Only one or two voters can be outnumbered by those that join later.

- A leader of so few that is called by an id which its history never gave stops, before it answers.
- So few voters are each in every majority. If the log of one has passed a committed change of voters without having it, it is of another history. That voter stops when it starts, and the others count it as an empty disk.
- The call with which the leader checks on a node has the caller's address. A starting node that knows no peer asks there who the voters are, waits for them, and catches up.

**Test.** `simulation`: `the_few_that_went_on_alone_stop_and_the_majority_never_does`, `a_first_node_that_the_others_can_reach_catches_up_without_being_told_of_them`. Both fail without the fix.

**Cost.** If all of one or two voters go back to before another node joined, they now stop while that node runs. Before, it stopped. The wire format changed.

**Not mended.** If new nodes join the lone one meanwhile, they get ids that the others have too, and it has a later change of voters of its own. Nothing then says which of the two clusters is the sound one. [427](427-nodes-that-join-a-lone-first-node.md) has the test.
