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

## Extended, and repeated on 8cbe228 and 94e5cd3
A third person who had not read the code added the newer promises: savepoints, cursors, schema changes, users, cancelling, Flight SQL, binary
COPY, loads and backups, large commits, SIGTERM and encryption. The new writes are streams too, so the old verdict judges their rows. A table that
changes its name is found through a counter that changes with it. The old clients, limits and order of faults are as they were.
The two commits differ only in the binder. **No row was wrong, no write lost and no budget passed, but four promises were broken.**

| | 8cbe228: 13 clusters, each on one machine | 8cbe228: 2 on 11 machines | 94e5cd3: 12, each on one machine | 94e5cd3: 1 on 11 machines |
|---|---|---|---|---|
| seeds | 9001; 8121, 8122 .. 8172 | 11, 12 | 9121 .. 9171; 9122, 9132; 9143 .. 9173 | 13 |
| faults | 693 | 55 | 369 | 18 |
| operations | 227,704 | 28,900 | 133,243 | 10,668 |
| queries to healthy nodes while one fails; failed | 57,190; 74 | 3,696; 0 | 26,636; 0 | 1,249; 0 |
| operations on other nodes during a SIGTERM, of which none failed unexpectedly | 22,964 | 1,981 | 9,644 | 549 |
| large commits under way as the leader failed, all whole | 109 | not aimed at | 45 | not aimed at |
| peak memory, of 128 MiB | 102.7 MiB | 98.1 MiB | 104.2 MiB | 93.8 MiB |

Seeds that end in 2 ran with `--encrypt all --nodes 6 --aimed-every 2`, and those that end in 3 with only cuts, empty disks and restarts of all nodes.
Nothing below was fixed between the two commits, so the quieter runs on the second prove nothing about it.

| Broken | Seeds | What happened |
|---|---|---|
| **The cluster returns after a restart of all nodes.** | 8131, 8152 | Every node logged "waiting for a majority of the catalog's voters" until the check gave up, after 120 s. Both times a node had been drained and a disk emptied some 30 s before, and a node had joined 1 to 6 s before. In 8152 that one came back with an old disk. Ten more runs of seed 8152 on 94e5cd3, made to collect the catalogs, did not reproduce it. |
| Clients of other nodes see only a delay. | 8142; within the 1% in 8132 | 38 of 3,095 queries, and 36, failed with "cannot get a sound copy of a segment": a node had to fetch a file while its disk was full, and the query did not go on without that node. |
| A failure gives an error. | 12, 13 | `shardline backup`, and then `shardline load`, waited for all of 300 s after their node had lost power. The socket's first keepalive was due after two hours. Only real machines show this. |
| The error comes within 30 seconds. | 8172 | The spilling join got "no reachable copy" after 32.8 s. |

Healthy nodes also refused a user or a password that had just been made, nine times. Six were the check's mistake: the node was on the minority's side of
a split, which the documents allow. The first correction was audited and found too loose. The rule now excuses only a change that was acknowledged on the other
side while the cut was in force. Those records (seeds 12, 8151, 8161, 9161) were judged again, and not made again. **Three reports remain,** counting one below:
seed 8122, while another node was paused, and seed 8172 and the repeat of 8142, while another node had lost some links, perhaps that to the node in question.

## Repeated on 30eae7f, after the fixes
That commit fixes an election that could not be won, goes on without a full disk that cannot take a file, and has a shorter keepalive in the commands.

| | 10 clusters, each on one machine | 1 on 11 machines |
|---|---|---|
| seeds | 8131, 8132, 8142, 8152 and 8172 as before; 7131, 7141, 7151, 7161, 7163 | 14 |
| faults | 498, of which 70 restarted all nodes and 22 filled a disk | 18, with 8 losses of power |
| operations | 162,232 | 10,056 |
| queries to healthy nodes while one fails; failed | 38,399; 0 | 1,499; 0 |
| operations on other nodes during a SIGTERM, of which none failed unexpectedly | 15,865 | none was drawn |
| large commits under way as the leader failed, all whole | 72 | not aimed at |
| peak memory, of 128 MiB | 100.9 MiB | 96.4 MiB |

The one report is the refused user of seed 8142. No cluster was stuck, but **that does not show that the cause is gone:** before the fix it took 2 of the first 74 restarts
of all nodes, and none of the next 81. No command was under way when power was lost, so six were then started by hand, and all ended with an error within five seconds of the loss.
Nothing was changed for the error after 32.8 s. It did not recur.

## Tightened, and repeated on d2d7488, ee6de77 and d65c3eb
Again by someone who had not read the code. The documents now promise more about logins, so no fault excuses calling a right password wrong any more. An old password may be
admitted only during a fault or a drain, a node that is only cut off must answer a login, and a write that ends with 57P01 must never be seen. The new rule finds 5 and 1 refusals
in the old records of seeds 8142 and 8132, and none in the runs below. The clients' work, the faults and the limits are as they were.

**No row was wrong, no write lost, and every cluster came back. Each commit had one report.**

| Clusters on one machine each, 600 s | d2d7488 | ee6de77 | d65c3eb |
|---|---|---|---|
| old seeds 8122, 8131, 8142, 8152, 8172, and 11 fresh ones | 6131 .. 6203 | 5131 .. 5203 | 4131 .. 4203; 8131 twice more, once for 800 s |
| faults; restarts of all nodes among them | 1,449; 231 | 1,345; 224 | 1,622; 254 |
| operations | 603,129 | 464,629 | 586,352 |
| queries to healthy nodes while one fails; failed | 149,425; 0 | 110,332; 0 | 142,389; 0 |
| operations on other nodes during a SIGTERM; failed unexpectedly | 51,951; 0 | 38,400; **1** | 49,443; 0 |
| large commits under way as the leader failed, all whole | 176 | 175 | 189 |
| peak memory, of 128 MiB | **155.7 MiB** | 119.5 MiB | 102.6 MiB |
| errors later than 30 s | 0 | 0 | **1** |

Seeds that end in 2 and 3 ran as above, those in 3 with full disks too. Those that end in 4 had only cuts, pauses, old disks and `all_copies_down`, for the logins.

| Commit, seed | What happened | Since |
|---|---|---|
| d2d7488, 8131 | **A node passed its budget.** Twelve minutes in, the catalog's leader went from a peak of 108 to 155.7 MiB just as three nodes came back from a loss of power. No large query ran. It ended with 48,941 data files, for small tables. | d65c3eb keeps only stubs of segments that were removed long ago. Three runs of the seed peaked at 96.5, 101.5 and 102.6 MiB. |
| ee6de77, 8131 | Memory reached 119.5 MiB. During another node's SIGTERM, the query that was to be canceled failed with 53200, and so `CANCEL QUERY` did not find it. | Probably the same cause, which that commit still had. |
| d65c3eb, 4194 | **A `COMMIT` got its 40003 after 36.9 s,** and not within 30. It was sent as three of five voters went away for 40 s. After 27 s its node logged that it could not catch up with the catalog, and the error came 10 s later. | **Open.** |

| 11 machines, seeds 15, 16 and 17 | d2d7488 | ee6de77 | d65c3eb |
|---|---|---|---|
| faults, with 6 real losses of power on one machine and 5 on all | 27 | 27 | 28 |
| operations | 67,983 | 51,869 | 40,954 |
| queries to healthy nodes while one fails; failed | 3,830; 0 | 3,428; 0 | 3,233; 0 |
| peak memory, of 128 MiB | 95.3 MiB | 97.2 MiB | 96.3 MiB |
| Larkspur's queries: right; explicit errors; wrong | 1,377; 159; 0 | 1,154; 190; 0 | 1,342; 98; 0 |

No promise was broken there. Larkspur (1 GB, 12,000 queries an hour, checked against DuckDB) ran on a second cluster on nine of the same machines, so the cuts and losses of power hit it too.
Its errors were 58000 or a closed connection, which `shardline bench` does not open again.

Two clients did not notice that their server had lost power, since their sockets' first keepalive was due after two hours. One was `shardline bench`, on ee6de77. The other was the check's own
Flight SQL driver, on ee6de77 and d65c3eb. That held up the client which also makes binary copies, savepoints and `shardline load`s, from about the 300th and the 105th second of 600.
The dead sockets were closed by hand after the load had ended, and the final operations then ran as usual.
