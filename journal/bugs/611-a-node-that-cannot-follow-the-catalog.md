# A full disk under a changing catalog held up every node

**How it showed.** With one node's disk full and a large catalog changing, statements on all other nodes waited 10 to 18 s each. The node stayed `up`.

**Cause.** The node's copy of the catalog waited for room on one of the two `catalog` threads, and the probe ran on the other. So each statement sent it a stage, which waited for its version.

**Fix.** The probe queues behind the write to that copy. The node is then unwell, and its own clients are turned away. The disk's probe has a thread of its own, so stuck `control` threads are no longer reported as a disk.

**Test.** `unwell::a_node_whose_full_disk_cannot_take_the_catalog_is_left_out_until_there_is_room`. With five nodes on real file systems, none of 992 statements on the others waited over 5 s.

**Cost.** One more thread for each node.
