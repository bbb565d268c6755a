# Finishing times in EXPLAIN ANALYZE

A stage that is slow on 400 nodes is mostly slow on a few. EXPLAIN ANALYZE gave each operator's last row and its slowest node, but not when the others had ended. So it could not tell a tail from a slow stage.

| Option | |
|---|---|
| Sample `/proc` on each machine | It needs no change, and shows what the cores did. But a stage takes one to eight samples, and users would have to install it. It is kept for the shares. |
| A histogram for each operator, merged up the tree | Small on the wire, but it loses the last node's name and figures. |
| One time for each node and stage | After a shuffle all receivers end together: half at 612 ms and the last at 640 in query 08. Its senders ended at 163 and 573. |
| **One record for each node and each exchange that it sends to, and one for its end** | Chosen. A record has a node, a time, rows and CPU time, in about a dozen bytes. The coordinator ranks them. |

Records travel only under EXPLAIN ANALYZE and from cluster version 8, as a new message, since `Report` is frozen. They count among the bytes of plans and reports, so EXPLAIN ANALYZE overstates those a little more than before.

The cause is a comparison with the median node, and says no more than that. `waited` covers a machine that is short of cores, the disk and other nodes. In [3040](3040-where-the-time-goes.md) the samples were needed to tell those apart.
Each node's clock starts when it gets the stage, so a late start does not show.
