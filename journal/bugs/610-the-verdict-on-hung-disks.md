# The check's verdict on hung disks depended on chance

**How it showed.** `check/` could report "waited for a hung disk" of a sound cluster.

**Cause.** It asked for some read and some write on some other node. Its clients choose a node at random for each operation, so all of them could be waiting on the hung one.

**Fix.** Each node has a reader and a writer that stay with it, and *each* other node must serve both, which implies the old verdict. These readers succeed all through a fault, which would have padded the 99% of availability, so they count there only when they fail.
`check/stalls.py` adds six faults under the same verdict: a starved node or leader, lost large packets on either, most disks hung, and a full disk on a busy leader. They run with `--faults stalls`.

**Test.** `check/test_verify.py`: `test_each_other_node_serves_beside_a_hung_disk`, and two more lines in `test_availability`.

**Cost.** Two more clients for each node.
