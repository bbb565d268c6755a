# Splitting shards

**Problem.** A cluster that first had data on 4 nodes has 16 shards, and cannot use 64 nodes. Splits must not cost bytes, must not fail the
transactions that are open, and must end although loads never stop.

## Options

| Option | 4 to 5 nodes | 4 to 64 | |
|---|---|---|---|
| Children inherit the parent's files, and scans filter them by hash | | | Reasoned about. A sixteenth of a shard would move with all of its files, and every scan, count and deletion would have to know of shared segments. |
| One node rewrites a shard and swaps it for its children in one commit | | | Reasoned about. Every load that commits meanwhile makes it start again. |
| Cut first, split later; one holder cuts, and the others fetch the pieces | 4.36 | 1.80 | Built: commit 632a317. |
| **Cut first, split later; every holder cuts its own file** | 0.96 | 1.06 | Chosen. |

The figures are wire bytes over the least possible, measured as in journal 100.

The idea is that a segment may be *narrower* than its shard, and never wider. Each records the range of its key hashes. The mover announces
the cuts, and from then on the catalog refuses segments that straddle one, so the work left only shrinks. The old segments are replaced by their
pieces in ordinary commits. A transaction that wrote before the announcement has its own segments cut by the same code when it commits. The
split is then one step that lists the same files under new shards. Scans know nothing of all this.

Holders get the same bytes because where a row group ends depends on a constant, not on the memory that a node has to spare. Nothing rests on
that: the checksums are compared, and a holder with other bytes fetches the piece.

## How many pieces

Reads can only be handed between equal shards, so all are cut alike, into the fewest pieces that give each node four shards and the busiest
at most a fifth more than the average. We first split only below four a node. A test that grows a cluster node by node then found 128 shards on
31 nodes, where the busiest reads 21% more than the average. So a few sizes have just over eight shards a node, and draining one node from a fresh
cluster of 26 or more splits it. A lost node does not: it may return.

The same test found that the step from 61 to 62 nodes copied more than 1.2 times the least. It splits, and the finer shards let the old nodes
even out among themselves. Now no data moves between disks that differ by less than a tenth.

**The price.** A split rewrites all data on all three copies, at the throttle's rate, and needs room for both until the horizon has passed. A fresh
map has exactly four shards a node, so at first the first added node caused one. Now a cluster that grows by up to a fifth makes do with three
shards on some nodes, as long as all stay within a fifth of the average. After that it takes about a doubling.

For a while only the busiest node was held to that, and the growth test's lower bound was eased from 0.8 of the average to 0.75. Both are
back, since the promise is 20% either way. It has an odd price: growth by less than a fifteenth splits, because a node with three shards is then
more than a fifth below the average, while growth by a tenth does not.
