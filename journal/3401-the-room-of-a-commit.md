# The room of a commit

## The problem

An entry of a few bytes can make the state machine write hundreds of megabytes: a clone, or a drop that keeps a state. A voter that has no room for it fails on it again at each start
([3403](bugs/3403-clones-copied-inlined-rows.md), [3404](bugs/3404-a-drop-on-full-disks-stopped-the-cluster.md)).

## Inlined rows

| Option | |
|---|---|
| Flush before each clone | A drop on a full disk cannot write files, and the state machine cannot wait for one |
| Count the copies against the limit of inlined rows | It bounds them at 1 GiB, which is more than a small disk |
| **Lend them** | A clone stores one small row for each range of commits. The lender's commits stay until it has retired them and no loan covers them |

Each clone still flushed the same rows, so tables with the very same commits share the first flush. The states of a busy table do not, since each would get a file for every earlier one.

## Who weighs

| Option | |
|---|---|
| The coordinator | It knows neither the voters' disks nor which states the commit will keep |
| The leader, before it proposes | It would have to run the commit's check twice, on a state that earlier entries are about to change |
| **The state machine, by figures that the leader adds to the entry** | Deterministic, and weighed before anything is written |

The figures are half a second old, so the state remembers what it has spent, and forgets half of that each second. What history has taken fades in a minute, since giving a state up frees its pages only once no snapshot sees it.
Refusals go by the majority of the voters, so that one full disk fails no statement. History goes by the fullest.

A byte of a listing was first taken for three on the disk. A drop of 5,800 listings was then refused at 27 MB, where it really took 15.7 of the 22 that were free. Drops now count two.
One account for all states was wrong too ([3415](bugs/3415-streams-of-writes-used-up-the-room-of-drops.md)).

## What it costs

Three optimised nodes on four cores of a very crowded machine took small commits from one client. Each figure is the CPU of all nodes for one commit, in milliseconds, in three alternating runs.
The new build had the decisions, the loans and the spares, but not yet the rehearsal of [3414](bugs/3414-replacing-a-spare-stopped-the-catalog.md).

| Commit | Release 0.9 | New |
|---|---|---|
| One row into 100,000 | 2.8, 3.2, 2.7 | 3.0, 3.1, 3.0 |
| A counter of one row | 7.9, 8.3, 8.1 | 9.4, 8.4, 8.1 |
| 20 rows of 100, each of which now keeps a spare | 8.0, 9.2, 8.5 | 19.4, 16.2, 15.9 |

So ordinary commits cost at most a few percent more, and a stream of large changes to a small table twice as much.

A drop of 100,000 segments was timed in the state machine alone, in memory, with our own crates barely optimised. There were two runs of each.

| | Seconds of CPU |
|---|---|
| Without history | 0.87, 0.89 |
| With its state, and no decision, as before | 1.67, 1.68 |
| With unlimited room | 1.46, 1.69 |
| With every listing read to be weighed | 1.64, 1.49 |

Weighing is lost in the noise. The drop was not timed on a real cluster.

A drop still lists all of a table's files in one entry, and all other commits wait for that. Listing in steps would need states that are not complete yet, in the feed and in every reader. That was not tried.
A partition cannot be dropped on full disks, since that is a `DELETE`. Letting its vectors into the reserve would not do: they take 8 bytes a row, and no compaction runs on a full disk to free the rows.
