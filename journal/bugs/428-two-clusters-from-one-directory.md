# Two clusters from one directory

**How it showed.** As in [427](427-nodes-that-join-a-lone-first-node.md): new nodes joined a first node that had gone on alone, and sound nodes stopped as clones of them.

**Cause.** Both sides had one cluster id and the same node ids, and a connection named nothing else.

**Fix.** Whenever a node joins one or two active members, the catalog adds its id and a hash of its random token to the cluster's *lineage*. Only so few can be outnumbered later.
Every node keeps the lineage in its identity, and each end of a connection sends it first. If two lineages give one id to different nodes, the connection ends before anything else on it is read,
greetings and incarnations too. A lineage that is merely shorter contradicts nothing, so a first node on its old disk still catches up.

A node that is older than the parting, and that the other cluster dials by its id, is the one that was rolled back. It stops and says so.

**Test.** `simulation`: `a_first_node_that_went_on_alone_and_was_joined_stops_no_sound_node`, no longer expected to fail, and now with one or two first nodes and with either side starting. It fails if no lineage is sent.

**Cost.** The catalog's format and the wire's changed. About 35 bytes each way on every connection. A join takes one more call to the leader, and waits for the feed of the node that was asked.

**Left.** The new nodes go on as a cluster of their own if they have a majority: nothing tells them which side is meant to live. A first node that is given its sound disk back while they still call it stops too.

**Weighed and left.** Random gaps in the ids need no handshake. But users see ids, and if both sides have gaps, the wrong one may find the other's id in one of its own.
