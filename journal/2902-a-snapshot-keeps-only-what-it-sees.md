# A snapshot keeps only the files that it sees

**Problem.** There was one GC watermark. A transaction that stayed open, a bookmark or a lagging derived table kept every file that was replaced after it, so a night of rebuilds beside one forgotten `BEGIN` filled the disks.

**Options.** They were compared by reading.

| | |
|---|---|
| Trim the catalog's history between the pins too | A commit is checked against all history since its snapshot, and the feed, the log and the inlined rows rest on one watermark. The history is also a small part of the bytes |
| The leader tells the sweep which versions it has leases for | A new leader does not know which versions its predecessor gave up. It would renew one whose files are gone, and the reader would report lost data |
| **Record the readable versions through Raft** | One more command. The set only shrinks, so a version that has left it is refused as too old, by any leader |

**The design.** Nodes renew each pinned version, and not only their oldest. While some pin is older than a lease, the leader records those versions and the one from which all are kept, at most every ten seconds.
The sweep deletes a replaced file if no such version lies between its addition and its removal. The listings stay until the watermark passes, as before.

- **Deletion vectors stay by the watermark.** A commit compares its deletions with all that were committed since its snapshot, and the changes since a bookmark are read from them, although no snapshot may see them any more.
- **The old request keeps its meaning,** which is every version from the pin on. So a node of the last release is safe, and so is a follower that renews the version of its feed.

**What we had to find.** Three readers relied on an earlier pin to keep a later version: the scan of added rows, the check of unique keys between two tries of a commit, and a query that moves on to a fresher derived table. Each now holds the version that it reads.

**Result.** In the simulation a table is filled five times, beside two open transactions. The files of three fillings stay, and both transactions read their rows afterwards.
