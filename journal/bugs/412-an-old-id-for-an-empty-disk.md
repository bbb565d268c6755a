# An empty disk got an old id

**How it showed.** After a restart of all, a node with an empty disk was given the id of an earlier voter at its address, and the cluster never started.

**Cause.** The node that it asked answered from its own list of voters, which was out of date.

**Fix.** That node first hears the voters, and gives an id by the latest account, once no silent voter can have a later one. Testimony now carries the addresses that a witness has only from its disk.

A replaced member is also kept until its successor has run: seed 6 of `the_cluster_comes_back_whenever_all_nodes_restart` had a node miss the answer to its join, take the old id to make a majority, and be refused as removed. [416](416-a-join-whose-answer-was-lost.md) has the rest of that.

**Test.** `simulation`: `an_empty_disk_takes_the_place_of_the_latest_voter_at_its_address`.

**Cost.** One more call to the leader for each join.
