# Statistics have no history

**Problem.** On 1,000 nodes of 128 MiB (125 machines, 25 loaders), two COPYs failed with 53200 on the catalog's leader, just as several
others committed. Over the load its sockets carried 11 GB, and a plain node's 0.1 GB.

**What a heap profile showed.** On one machine, 1,000 nodes and 25 clients that each copy 3,000 rows of 17 columns into three tables took
the leader to 66 MiB, which is no breach. Of its 43 MiB of live heap, 12.5 were answers that waited for the network, against a limit of 8,
and 7 were statistics. Both have one cause: every version of a table's statistics above the horizon was kept, twice on a voter, and was
sent to each node that lacked it. A long COPY holds the horizon, and the later a node is served, the larger its answer.

That needs no large cluster. On 16 nodes with one transaction open, the 318th ANALYZE of a table of 3,000 rows failed with 53200.

## What changed
1. **Only the newest statistics are kept and sent**, and every version sees them. They decide no answer, so nothing needs the old ones.
2. **An answer counts for up to 4 MiB** of the 8 that may be unsent, where it was 1. Eight answers of any size could wait; now two.
3. **A keeper gathers all the reports that waited** for one publication before it makes the next.
4. **A node goes back to its own voter** after 30 seconds. One that is behind names the leader, and the node stayed there for good. We found
   this by reading. It would explain the 11 GB, but on one machine the five voters sent about the same, so it is not confirmed.

One run each, with our own crates at opt-level 1, on a machine whose load average was over 200. The four changes were not measured apart.

| | before (`0d03adb`) | after |
|---|---|---|
| 16 nodes, a voter after 300 ANALYZEs | 114 MiB | 15 MiB |
| the same, a node that does not vote | 57 MiB | 7 MiB |
| 1,000 nodes, the leader's peak (anonymous memory) | 66 MiB | 55 MiB |
| its largest live heap | 43 MiB | 29 MiB |
| the largest other voter's peak | 56 MiB | 45 MiB |
| sent by the five voters | 7,075 MiB | 4,933 MiB |
| COPYs that ended with "no majority answered" | 13 of 75 | 0 |

The load on 125 machines was not run again.

## Options that were only reasoned about
| Option | Why not |
|---|---|
| A keeper rests between publications, for longer in a larger cluster | The first inserts into every new table would each wait out the rest. |
| Only coordinators fetch statistics, when they plan | It would save nearly all of those bytes, but adds a round trip to the first query after each publication. |
| An index of the records by version | Each pull scans them all, but that costs time and not memory. |

## What still grows
A call that waits costs a voter several KB, and a commit that waits one channel window: together 10 MiB of the 29. Every commit since the
oldest open snapshot leaves each node a small record of the table's size. Each node keeps one set of statistics for each table, 170 KB for this one.
