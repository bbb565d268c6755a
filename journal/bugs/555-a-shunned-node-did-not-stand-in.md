# A write stayed on two disks although a third node could take it

**How it showed.** By reading, after 543, in three ways:

- The only node that could stand in was shunned: it had been slow, had failed a request, or shared a failure domain with a suspect. A shunned replica got only 100 ms.
- A node came back between a transaction's write and its commit.
- A stand-in was dropped between the commit's last look and the catalog, which left it out and accepted the other two.

**Cause.** Shunning is a hint on whom to ask last, but it was taken for a verdict. And the commit asked only for a majority.

**Fix.** A segment that would stay on two disks has the other nodes probed, unless they are known to be down, silent or unwell, and goes to one that answers.
The commit does the same once. The catalog refuses a segment that names three holders and has fewer left, and the commit then makes another copy.

A first attempt probed nodes that the leader lists as down, and the simulations of a paused and of a deaf node failed.

**Test.** In `shards`, `tests::copies::a_shunned_node_stands_in_if_no_other_can` and `a_segment_on_two_disks_gets_its_third_if_a_node_is_back_by_the_commit`.
In `catalog`, `state::tests::copies::a_commit_is_refused_if_the_stand_in_with_its_third_copy_has_been_dropped`.
`a_load_that_a_move_overtook_must_top_up` had such a segment accepted. It now demands the refusal first.

**Cost.** Only while a segment would stay on two disks: a call to the catalog's leader, and up to half a second for a node that is silent and not yet suspected, in the write and in the commit.
A write then also waits for a slow node that it used to leave out, for at most 30 seconds a copy. Not measured.
