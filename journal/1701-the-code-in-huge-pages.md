# The code in huge pages, at the third try

**Problem.** In the profile of a small stage, functions of one instruction take 0.3% each. Small queries ran 4,500 functions, of 4 MB in all, which lie on 2,400 pages all over 75 MB of code.
Where many nodes share a core, each wakes with an empty TLB, and a virtual machine walks two sets of page tables for each miss.

[1362](1362-arenas-and-huge-pages.md) dropped huge pages without checking that it had got any, and [1540](1540-replica-groups.md) because `top` showed 60 MB more for each node.

| option | gain | price |
|---|---|---|
| Each node collapses its code and constants | 7% of the mix, and 23% of a count of nothing | 94 MB are mapped, against about 45. Every start makes 47 slow system calls |
| **The launcher collapses the file's pages once, and nodes map those that they touch** | 7% of four short queries, and 14% of the count | 62 MB of code are mapped, against 41 |
| Ordering the hot functions at link time | not built | Their exact names change with each build. Without their hashes, the 2,500 names match 24 MB |

These are the twin clusters of [1700](1700-where-the-cpu-of-a-wide-cluster-goes.md), on a busy Xeon. Both rows were measured with the constants in huge pages too, which we then left out to save 8 MB.

**Choice.** The launcher does it when it starts 64 nodes or more. The pages belong to the file, so the machine holds them once, and no node's budget counts them. Nodes have no new code.
A kernel that cannot collapse a file's pages refuses, and nothing changes. Nodes that are started by other means gain nothing.

**It does not work everywhere.** On the Xeon, with Linux 7.3 and ext4, a new node maps 52 to 54 MB so. On the quiet EPYC nodes mapped none, and we did not find out why. That may also be why 1362 saw no gain there.
