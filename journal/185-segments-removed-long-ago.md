# Segments that were removed long ago

**Problem.** The independent check saw the catalog's leader at 156 MiB of 128 (seed 8131, at `d2d7488`), just as three nodes came back from a power loss.

**How we knew why.** The record has every node's memory in the four seconds after each start. That grew from 30 to over 90 MiB in the course of the run, and then fell to 40 at once.
A node that starts holds little but what the catalog sends it. Each new leader waits 30 s before it raises the horizon, and this run had an election after every few faults, so the horizon stood
for minutes. Meanwhile small writes and their compactions left tens of thousands of removed segments. Every node kept each one's listing, of 1 to 4 KB, and a voter built all of them at once for each node that started.
We did not take a heap profile of that run; the same growth appears with no fault at all, behind one open transaction.

| option | |
|---|---|
| Let a new leader inherit the leases | It mends elections, and not the open transaction. Only reasoned about. |
| End old snapshots when memory is short | It fails a long query for what other people write. Only reasoned about. |
| Keep no removed listing, and always ask a voter | Every query that overlaps a compaction would pay a call. Only reasoned about. |
| **Keep the 4,096 last removed, and stubs of the rest** | A stub says which file to keep. A snapshot that could see one asks a voter, as for a shard that the node has no copy of. |

Behind one open transaction, 350 more rounds of TRUNCATE and INSERT on a table of 21 columns took a node from 29 to 46 MiB before, and from 27 to 30 MiB after (`tests/memory.rs`).

**What is left.** Stubs, and each commit's record of its table's size, still grow while the horizon stands. A TRUNCATE reads all of its table's listings, removed or not, so it slows down meanwhile.
A transaction with so old a snapshot cannot read on while no voter answers.
