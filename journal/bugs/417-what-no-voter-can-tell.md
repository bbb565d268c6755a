# Two rollbacks that no node can tell

[419](419-a-voter-restored-with-its-memory.md) and [420](420-the-few-stop-and-not-the-majority.md) mend what can be told of them. This is what is left. Both are known issues in the README.

A node acts only on its memory, disk, options, clocks and messages. If these are the same in two runs, it does the same in both.

**Voters that are restored with their memory.** Of three voters, A leads. At time t, snapshots are taken of B and C.

- In the first run, A dies at t. B and C must elect a leader, or the catalog does not survive the loss of one node.
- In the second, A and B commit after t. Then B and C are put back to t, clocks and all, and A is cut off.

From t on, B and C have the same inputs in both runs. So they elect a leader in the second too, and it lacks the commit. Nothing that A or another node remembers can help,
since the first run does not let B and C wait for anybody. Those that have seen the commit stop when they meet them.

The proof needs a majority in which no clock shows the time that has passed. The code is less exact in four ways, each of which is a choice and not a proof.
Within the first two, one restored voter is enough, beside one that never had the commit.

| Not noticed | Since noticing it would |
|---|---|
| Clocks that differ by up to 5 seconds | take a late message for a restore |
| A pause of up to a minute, which the voter's steady clock counted | make every short stall of one voter, while another of three is down, stop the catalog until that one returns |
| A wall clock that is set after the voter has spoken, or on one voter alone | do the same for every correction of one clock |
| Entries from a restored leader that is up to 30 seconds behind, until it has its first answer | refuse entries that were only slow to arrive |

**Copies of a majority.** The same holds with no restore at all. B and C are cut off from A, and go on. Copies of their disks are started beside A. To B and C, A has died. To A and the copies, B and C have
restarted elsewhere. Both sides must commit.

**A first node with no `--join`, on a disk from when it was alone.** In one run it is a cluster of one that restarts, which must serve by itself. In the other, nodes joined after the copy was taken, and no message of
theirs reaches it while it starts. It has the same inputs in both for as long as that lasts, and can wait only for a bounded time. So it serves in both. Only an option can tell the runs apart, which is why the launcher and the
operators' guide give every node `--join`.

**Test.** `simulation`, expected to fail: `voters_that_are_restored_with_their_memory_lose_no_commit`, which is a short pause beside copies of a majority, and `a_first_node_that_was_told_of_no_peers_serves_no_old_disk`.
