# Backups on all nodes

**The problem.** A backup and a restore moved every row through one client and one node. CPU seconds for `lineitem` on 24 nodes of 128 MiB, one run each:

| | Before: all, and the busiest process | Now |
|---|---|---|
| backup | 40.6, and 24.2 in the client | 9.0, and 0.4 on a node |
| restore | 50.0, and 28.3 on the coordinator | 20.4, and 1.0 on a node |

| Option | Gain | Price |
|---|---|---|
| Statements `BACKUP` and `RESTORE` | No client needed | Definitions, checks and the manifest move into a node's budget |
| **The command sends `COPY .. TO` and `COPY .. FROM` within its transaction** | The format of a backup is unchanged, so every older one restores in the new way too | The client must also reach the files |

A restore names 256 files in each COPY, since a staged transaction commits a piece after each statement. It has no savepoints, so it asks beforehand whether the nodes see the first file, and cannot fall back later.
Each COPY carries the digest of its files' versions, so the nodes load the very files that were checked.

**What is left.** The client fetches every file once for its checksum, so its link bounds a restore from S3. A node reads only some row groups of a file, and cannot compute that sum. A checksum for each page would move
the check to the nodes, but a restore could then no longer check everything before it loads anything.
