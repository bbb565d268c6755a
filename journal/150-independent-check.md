# An independent check of the promises

The check in `check/` was written from the brief, the README and `docs/`, without reading the engine. `docs/promises.md`
lists each promise, how it is checked, and what is not checked.

## The problem, and the choice

A join's answer can only be judged against a snapshot, and a client is not told which one it got. Three ways were
considered, and only the last was built.

- **Invariants,** such as "orders and items add up". They miss stale snapshots, and a transaction that is lost whole.
- **A ledger table that each transaction writes and each query reads.** A lone `COPY` or `UPDATE` cannot write it, and it
  changes every plan.
- **Streams.** Each row belongs to one client's sequence of writes, which ends at its first unknown outcome. SQLite replays
  each stream, so an answer itself tells which prefix it saw. One pass over a graph of commits and snapshots then decides
  whether any order fits real time. Conflicts between writers need a second, small workload of counters.

Power loss on one machine is ext4's own shutdown without a flush, on a loop device for each node. That loses what the kernel
would lose, directory entries too, and needs no knowledge of how the engine writes.

## Figures, on commit 908a3ee

Nodes had 128 MiB and 2 threads. An operation is a statement or a transaction that reached a node.

| | Ten clusters of 5 or 6 nodes, two to an 8-core machine | One cluster on 11 machines |
|---|---|---|
| Seeds, and length | 1121, 1122, 1131 .. 1162; 600 s each | 1; 570 s |
| Faults | 764, of 20 kinds; 470 began while shards moved | 45, with 7 power losses of one machine and 3 of all |
| Nodes added, drained | 145, 139 | 17, 16 |
| Operations | 264,204 | 41,697 |
| of them failed, unknown | 4,613, 755 | 693, 18 |
| Wrong rows, stale snapshots, lost writes, lost updates | 0 | 0 |
| Queries to healthy nodes while one fails | 86,786, of which 9 failed: 99.99% | 7,356, of which none failed |
| Queries between faults | 72,267, of which none failed | 21,769, of which none failed |
| Most anonymous memory in a node | 101.8 MiB | 96.8 MiB |
| Errors later than 30 s | **1** | 0, after a correction of the check (below) |

The eleven were virtual machines, whose power loss drops unsynced writes and closes no connection. Nine had a node
throughout, and two joined and were drained over and over. Seven earlier runs, on 4473f29, a11cd43 and 0888404, add 180
faults and 28,732 operations without a wrong row. Their machine had a load of 150 to 370 on 32 cores, which distorts waits.

## Broken promises

| Found on | What | What came of it |
|---|---|---|
| a0ba000, seed 2 | One node's disk gave I/O errors, and 33 queries sent to other nodes failed with 58030. | Fixed: the query runs again on other copies. No such failure in 41 failing disks on 908a3ee. |
| f33dd83, seed 4 | A node with an old disk showed as `ready` while it lacked files. Damage on a second copy and an empty third disk then lost a segment for good. Queries failed explicitly. | That commit had no repair yet. Not seen since repair exists; the check now also waits for the documented `repair` rows to go before it destroys a disk. |
| a11cd43, seed 6 | After a drain, a power loss and two empty disks, three copies were not back within 120 s. All data was readable. | **Unexplained:** slow or stuck, on the overloaded machine. It did not recur in the later runs. The check now records the cluster's views when it happens. |
| a11cd43, seeds 8 and 9 | Seven errors came after 30.6 to 36 s, in two clusters at the same moment of overload. | First put down to the overload alone, which the next row puts in doubt. |
| 908a3ee, seed 1142 | A node lost its links to two others for 40 s. A query sent to it got its error after 34.8 s. Its log shows attempts of 3.5 to 7 s each. | Fixed: a fetch no longer asks a holder that failed while it queued, and a last attempt has a deadline. The seed passes on b196c5e. |

Within the 1% that is allowed, but one cause: all 9 failed queries were the spilling join, which gets 53100 when *another*
node's disk is full, and is not run again without that node.

## Planted bugs

Four binaries each had one bug, of which only the name was known.

| Bug | Caught as | After |
|---|---|---|
| Acknowledgment before commit | acknowledged write not seen (12 times), lost update (9), own writes (1) | 6 faults, 272 operations |
| Acknowledgment before fsync | unreadable after all faults, and a node that never answers again | the first power loss of all nodes |
| A stale snapshot | acknowledged write not seen (5) | 8 faults, 353 operations |
| A missing shard read as empty | **missed at first;** then wrong rows (32), own writes (1) | the first `all_copies_hidden` |

The first try at the last one had only kills, pauses, cuts and power losses, and passed. Two faults were added for it:
`all_copies_down`, and `all_copies_hidden`, which takes some files from every node at once. The second one caught it.

## Mistakes in the check itself

- Refused connections counted as operations, and were over a third of one early record. They are now counted apart.
- libfaketime made a thread of each node spin, until its "monotonic fix" was turned off.
- The first drains came before the moves of the preceding join had begun, so that few faults fell inside moves.
- On real machines it reported five late errors, of 39 to 54 s. Each was a statement in flight on a machine as that lost
  power: the process was dead, and the client was waiting for its own TCP to notice. On one machine the kernel resets such
  connections at once, which hid the case. A wait now ends at its own machine's loss of power, if a lost connection is what
  ends it. The record was judged again, and not made again.

## Repeated on commit b196c5e
After the last change to the code, by someone else who had not read it, with the same check and no run repeated. **No promise was broken.**

| | twelve clusters, each on one machine | one cluster on 11 machines |
|---|---|---|
| faults | 723 of 20 kinds, 418 of them while shards moved | 22, with 7 real losses of power |
| operations | 344,062 | 33,198 |
| queries to healthy nodes while one fails | 118,752, of which 5 failed | 4,563, of which none failed |
| peak memory, of 128 MiB | 98.6 MiB | 91.3 MiB |

The five were a spilling join that got 53100 because another node's disk was full. It is not run again without that node.
