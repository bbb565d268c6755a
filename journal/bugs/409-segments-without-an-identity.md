# Segments without an identity were deleted

**How it showed.** Three nodes started once without their `catalog` folders, joined as new nodes, and deleted the last replicas of a shard.

**Cause.** A directory without `catalog/identity` was taken for an empty one.

**Fix.** `shards/owner` names the cluster and the node. Segments beside another's identity, or none, are refused before the node has asked to join.

**Test.** `identity::segments_without_their_nodes_identity_are_refused_and_kept`.

**Cost.** Such a node needs an operator. The directory has a new file.
