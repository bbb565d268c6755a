# How 400 nodes follow the catalog

**Problem.** Every worker needs the schema, the shard map and its own manifests at exactly the query's version, without a
call for each query. An idle node may send 2 KB a second, and 400 nodes must be up within a minute.

## Options (only the last was built; the others were reasoned about)

| Option | Why not |
|---|---|
| Every node is a Raft learner | Every node gets every manifest and keeps a log, and the leader sends 400 heartbeats twice a second. |
| A standing channel from each node to a voter | An open channel is pinged. Eighty of them are many times a voter's idle allowance. |
| The leader pushes each update | One round trip less, but a table's statistics are 50 KB: 20 MB through one link. It also needs pulling, for nodes that missed one. |
| Updates go down a tree | Inner nodes relay their subtree's manifests, and a paused one starves it. |
| **The leader announces the version; each node pulls from one of five voters** | Chosen. |

A pull says "I have version v and these manifests", so a voter keeps nothing for a node and any voter can answer. A node
also pulls when a query names a version that it lacks, or when its neighbour has a later one. So a lost announcement costs
time and never an answer. Voters follow the same feed from themselves: there is one way to read the catalog, not two.

State is entries of (key, version). The feed is the entries after v, every version above the horizon can be made from them,
and moving a shard sends other nodes one entry. A follower keeps its part in memory only, so its disk cannot be out of date.
The price: its own shards' manifests count against its memory, and on three nodes that is all of them.

**The map of an empty cluster is not stored.** A join into an empty cluster lays all shards out afresh. Sending that map to
everybody after each of 400 joins grows with the cube of the cluster. Until the first write the map is a function of the
members, worked out only where it is asked for. A join then costs each node under 100 bytes (a test holds it to that).

**Who is down.** Heartbeats to the leader would cost it one answer a node. Instead each node calls the next in a ring every
two seconds, and reports silence; the leader checks for itself before it lists a node as down.

## Measured

One run of each, with all catalogs in one process on a busy 32-core machine, in their own network namespace. Bytes are all
loopback bytes, headers included. Segments had empty summaries, and there were no statistics.

| | 4 nodes | 16 | 400 |
|---|---|---|---|
| all join at once | 0.14 s, 16 KB | 0.09 s, 61 KB | 0.68 s, 8.3 MB |
| idle, the whole cluster, each second | 1.5 KB | 2.8 KB | 36 KB |
| the first write, which stores the map, and two seconds after it | 6 KB | 35 KB | 20 MB |
| a commit of one segment to each shard, and two seconds after it | 7 KB | 22 KB | 559 KB |
| that write's time, from its intent to its commit | 11 ms | 14 ms | 86 ms |
| the whole cluster restarts | 2.8 s | 2.7 s, 0.6 MB | 3.0 s, 41 MB |

Each further node adds 87 bytes a second to the idle traffic. The other 1.4 KB are Raft's heartbeats, both ways together.

With 400 real processes, in one run: `cluster up` took 1.9 s, and 3.1 s to reopen. The idle cluster sent 37 KB a second. After one
small write the median node held 5 MB of anonymous memory and the largest 11 MB.

## What failed

A directory from another cluster was not refused. The transport dropped its connection without a word, so the node took its
seed for down and went back to its own cluster. A test found it. Calls to an address are now anonymous, and get an answer.
