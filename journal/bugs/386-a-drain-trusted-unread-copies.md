# A drain gave up an unlisted file without having the other copies read

**How it showed.** By reading [556](556-a-drain-gave-up-an-unlisted-copy.md) and [558](558-a-drain-of-a-node-that-is-down.md), and then in tests. The last sound file of a segment, which the catalog had written off, was dropped:

- if its node was down, or could not read it, while another node was listed for a copy that was damaged;
- if it was written off after its node had been asked, and before those that stay were.

**Cause.** Those that stay read only the files for which the leaving node is listed, and any listed holder passed for a sound one.

**Fix.** For a node that is down, those that stay read all of their files of the shard, and must have every segment. A node that cannot read a file has another copy read first.
And it is asked again after the others.

**Test.** In `shards`, `a_drain_of_a_node_that_is_down_trusts_no_copy_that_has_not_been_read`, `a_drain_gives_up_a_file_that_it_cannot_read_only_for_a_copy_that_has_been_read`
and `a_drain_keeps_a_last_copy_that_is_written_off_while_the_others_are_asked`.

**Cost.** One more request and two calls to the leader before each drop. Dropping a stand-in whose node is down reads the whole shard on three nodes.
