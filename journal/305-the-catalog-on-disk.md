# The catalog on disk, on every node

**Problem.** About 810 ordinary tables filled every node of 128 MiB, and statements then stalled. With 400 views of 100 KB, restarting one node took all three to 220 MiB,
and after a restart of all the cluster did not come back. Behind an open snapshot, stubs and records of sizes still grew without a bound ([entry 185](185-segments-removed-long-ago.md)).

**What took the memory.** We created objects of one kind on three nodes, and measured the smallest node at rest before and after. One run each. The old figures grow on; the new ones are caches that were still filling.

| KiB for each | before (`59cfdd3`) | after | what it was, from reading the code |
|---|---|---|---|
| an empty table of five columns | 2.2 | 1.8 | its definition twice on a voter, and an entry in each of eight cached snapshots |
| the same with 60 rows | 53 | 5.8 | twelve listings, each alone in a B-tree node made for eleven, and small statistics |
| the same with 2,000 rows | 113 | 0 | and statistics with a sample of 1,000 rows, twice on a voter |
| a view of 100 KB | 229 | 7.3 | its text, twice on a voter |

A node that started was also sent all of this in one message, which the voter held three times. Caches of footers and redb's cache had limits already.

| option | |
|---|---|
| Only a limit on CREATE | 128 MiB would hold about 500 tables. |
| Nodes cache, and ask a voter on a miss | Binding is synchronous and would have to be repeated after each miss. The scrub and the sweep go through all of a node's listings every 20 and 30 s, so 1,000 nodes would page through the voters for ever. Only reasoned about. |
| A directory in memory, bodies in a file | The directory, the stubs and the sizes' history still grow. Only reasoned about. |
| A redb file on every node, and a read transaction for each snapshot | An open snapshot would keep every page that any later commit frees. And a node with a full or hung disk could not follow even a small catalog. Only reasoned about. |
| **redb on every node, with versions in the keys, and its first 4 MiB in memory** | An ordinary catalog never touches the disk. Voters and followers share one layout and its code. Stubs are gone. |

**Pieces.** An update comes in pieces of 256 KiB. A cursor in each says where the next begins, so voters keep nothing for a follower and any of them can go on. Streaming from one frozen transaction
would have tied a long transfer to one voter. The state moves on between pieces, and two traps follow, both found on paper. A listing that is removed meanwhile moves to another range, so a later piece must not come from a voter that is behind an earlier one.
And a key's entries are sent newest first, or forgetting a tombstone between two pieces would bring a dropped table back. The random test of the state machine now pulls 100 bytes at a time while commands go on.

**Statistics** are most of a large catalog: about 500 MB for 10,000 tables. Fetching them only on demand would add a round trip to most queries of a 400-node cluster, where few coordinators have seen a table since its last load.
So they are pushed as before, but at most 8 MiB in one update. Only a node that starts lacks any, and it asks for a table's once.

**Results.** Three nodes of 128 MiB, the largest node's peak:

| | before | after |
|---|---|---|
| 3,000 tables of 2,000 rows | stalled at about 810 | 25 MiB |
| 240 tables of 1,600 columns, a restart, and `GetTables` with schemas | 286 MiB | 31 MiB, and 53200 for the last |
| 1,000 views of 100 KB, and restarts of one and of all | did not come back, with 400 | 19 MiB |
| 10,000 tables and 1,000 views, and both restarts | not reachable | 30 MiB; 51 while statements listed the whole catalog |

The CPU of six nodes, in two runs each on a busy machine: a short join took 10.2 and 10.2 ms before, and 11.7 and 8.4 after. An insert of one row took 20.9 and 18.9 ms before, and 24.0 and 20.8 after.

**What failed.** With memory flat, the run of 1,000 views filled its disks of 400 MB at the 961st. A voter had each view three times, in the log, the state and its follower's file, and redb rounds 100 KB up to 128. Raft trimmed its log only by
entries. Now it also keeps no more than 24 to 48 MiB. The price is that a voter which was away during a large load is sent the whole state sooner, and is sent it again if that much more is committed while it receives it.

**The limits** of 20,000 definitions and 256 MiB are for time, not memory: a start copies all definitions, and a DROP reads all views.

**What is left.** Records of nodes, shards and users stay in memory, with their history since the oldest snapshot. One table's listings in one shard are read together. Compaction remembers a few dozen bytes for each table.
`pg_catalog` and `shardline.definitions` are built whole, and are refused beyond a limit, so a catalog of over about 30 MB cannot be backed up through a node of 128 MiB. The scrub looks at every file every 20 s.
