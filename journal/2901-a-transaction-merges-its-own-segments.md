# A transaction merges its own segments

**Problem.** Each statement, and each round of a `COPY`, leaves a segment in every shard. The coordinator keeps every listing until the commit, and refused a transaction at about 22,000 on a node of 128 MiB.
On 400 nodes that is 14 statements. The test that pinned this inserts 500 rows at a time into 32 shards, and never reached its thousandth statement.

**Options.** [845](bugs/845-why-a-transaction-still-counts-its-files.md) lists six that were rejected. This choice, too, was made by reading. Only the last two were built.

| | For | Against |
|---|---|---|
| Spill the listings, and stream them into the commit | No limit in the coordinator | Whoever reads the table in that transaction is still sent them all. The voters check and apply a commit in one step, with every id in memory, so a million listings would stall the catalog. And the table has a million tiny files afterwards |
| Hand the listings to the catalog as they come | The same | The same, and a move or a restart makes the parts stale, so they would have to be read back |
| **Merge the small segments before the commit** | Their number follows from the bytes. Readers, the voters and compaction all gain | Rows are written again, and the replaced files stay until the transaction ends |
| **Drop the columns' bounds from the listings** | It costs nothing now, and they are half of a wide table's listing or more | Scans of those segments must open them to prune |

**The design.** Nothing happens until the listings take half of their room. Then each shard's small neighbours are merged by a node that holds them, if that removes a quarter of the write's segments.
A segment waits until the later ones add half of its rows, so a row is written a logarithmic number of times. The bounds go only if three quarters of the room are still in use.

- Rows that have their ids keep them, as in compaction. So the transaction's own deletion vectors, its checks of unique keys and its savepoints need no change.
- The rows of a running statement have no ids yet, and their merge is an ordinary loaded segment.
- The merge writes for the shards of the transaction's snapshot, and not for the latest. After a split, the transaction would not have found its own rows.
- A merge that fails leaves the segments as they were.

**Result.** The test now runs 1,001 such statements, with deletions and a savepoint, on nodes of 64 MiB.

**What is left.** A merge cannot join tables or shards, and makes no segment above 32 MiB or four million values. So a transaction is still refused if it needs more than about 45,000 such segments at 128 MiB, by the arithmetic of the reservation:
some 28 large tables on 400 nodes, or some hundred gigabytes of files. Lifting that takes the first option, and a commit that the voters apply in steps.
