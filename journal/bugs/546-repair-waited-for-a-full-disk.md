# Repair waited for a full disk

**How it showed.** A lost node's replicas were given to a full node, and waited there for ever.

**Cause.** Placement knew nothing of room.

**Fix.** A node tells the catalog when it is full: when its probe cannot write a byte, or a replica or a split did not fit (`shards/src/room.rs`). Placement gives it no new replica
while another node could take one. Shards on a full node are moved without the split that would come first, since that needs room.

**Test.** `scarcity::writes_and_repair_go_around_a_full_disk`, `scarcity::nodes_that_are_added_relieve_full_disks`, and `a_full_node_keeps_its_replicas_and_gets_no_more` in `placement`.

**Cost.** While a whole domain is full, two replicas may share another. A node that is too small for its share is tried again every ten minutes. The catalog's format changed.
