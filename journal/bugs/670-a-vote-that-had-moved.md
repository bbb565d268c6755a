# Voters on disks from before a vote moved

**How it showed.** In the simulation, voter 5 was down until its vote had gone to node 6. Then voters 1 to 5 restarted on earlier disks. They all testified, elected a leader and lost a commit that node 6 had,
even while node 6 ran and could be reached. It stopped, with another history.

**Cause.** Only fewer than five voters asked anybody but each other and their `--join` addresses. Five did not wait even for a later voter that they had been told of.

**Fix.** If no witness has caught up, a voter that could lead first asks the witnesses and up to 32 other members who votes now, and hears those too. It waits for any voter that has joined since its disk. A greeting now has the voters' addresses, so that such a one can be named and written off.

**Test.** `simulation`, in `moved_votes.rs`: `voters_on_old_disks_find_the_running_node_that_has_got_a_vote_since` and `voters_on_old_disks_wait_for_a_later_voter_of_which_another_node_tells`. Both fail without the fix.

**Cost.** A restart of all voters takes one more round of asking, and a second more if a member is silent. The wire format changed.

**A failed attempt.** At first the witnesses were not asked. A voter that started last had not been greeted by the node that knew, went on, and then counted as caught up for the others.

**Still open.** If no node that knows of the move answers, the five go on. In another run they restart on their latest disks while node 6, which never had a vote, is dead. They have the same inputs in both.
To wait in both would make every restart of all voters, and every false alarm of [419](419-a-voter-restored-with-its-memory.md), wait for each dead node of a large cluster. It would still miss a voter that joined after the disks were copied.
To wait only for the next in line would wait for the very node whose vote was taken because it is down.

The five also do not wait for a silent member that another only names as a voter, if their disks know it: it may be a former voter, named by a node that is behind.
The test that is expected to fail is `voters_on_old_disks_wait_for_the_silent_node_that_has_got_a_vote_since`.
