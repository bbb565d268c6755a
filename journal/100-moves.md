# Who moves a shard

**Problem.** Copies must follow the members: after a join, a drain or a loss. Any node may die at any step, no query or load may
fail because of a move, and at most 1.2 times the least possible bytes may cross the network.

## Options (only the last was built)

| Option | Why not |
|---|---|
| The leader runs each move, file by file | It would need every manifest and a call for every file, and missed writes and damaged files would still need a second mechanism. |
| Each node pushes its surplus away | Nodes would have to agree on a plan, and a dead node pushes nothing. |
| **The leader says where copies should be; each node fetches what its own copies lack** | Chosen. |

The catalog already lists each segment's holders. So a new copy, a copy that missed a write and a copy that lost a file are one case,
and the scrub only has to strike a holder off. The leader keeps one thing in memory, its plan, since planning anew halfway may change
its mind. A new leader counts the copies being filled as made. Planning waits until the members have held still for two seconds, because
sixty nodes that are added together join one by one.

**Lost is a state in the catalog**, or a new leader would hand copies to a dead node. A node whose disk fails still answers pings, so it
probes its own disk and gives itself up, and it is taken back only when it can sync a file. A lost node's copy is never dropped without a
replacement, even where the remaining nodes are fewer than three. **A drain ends with the horizon**, not with the last copy: until then
a transaction may still read the node.

## Measured

One run of each, on a busy machine, with 128 MiB and one thread a node. The table had six million rows, about 620 MB in three copies.
"Wire" is all loopback bytes of the network namespace, with headers, joins and polling. "Least" is the new nodes' even share, or what the
drained node had. Every growth here includes a split of all shards.

| nodes | least, MB | wire, MB | ratio | seconds | shards read by a node | copies on a node |
|---|---|---|---|---|---|---|
| 4 to 5 | 123.6 | 118.6 | 0.96 | 7.1 | 6 to 7 | 18 to 20 |
| 4 to 8, at 16 MiB a second | 309.1 | 316.3 | 1.02 | 14.2 | 4 | 12 |
| 6 to 12, in three domains | 309.7 | 317.3 | 1.02 | 8.3 | 4 | 12 |
| 4 to 64 | 579.6 | 614.5 | 1.06 | 7.3 | 4 | 12 |
| 8 to 7, drained | 77.5 | 77.8 | 1.00 | 3.1 | 4 to 5 | 13 to 14 |

The first is below one because the new node stops at 18 copies of an even 19.2. No process was ever above 50 MB resident.
