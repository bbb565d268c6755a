# Raft's log gets a file of its own

## The problem

Loads into 400 nodes on one disk failed three times of three, with "No majority of the catalog's voters answered". [2500](bugs/2500-syncs-outside-rafts-core.md) had guessed at a stalled disk. Traces of 2668466f showed otherwise.
The log and the state shared one copy-on-write B-tree, so a sync of the log also wrote every page that applying had changed: 1,857 to 3,559 pages in 120 to 728 runs, in a voter's five slowest syncs.
The kernel throttles writeback by the request, so each run waited its turn behind the load.

| Sync beside that load | Longest |
|---|---|
| one page | 0.53 s |
| 2 MiB in one run | 0.77 s |
| 2 MiB as 512 scattered pages | 12.2 s |
| a voter's own | 20.6 s, where 8 s counts as down |

## Options

| Option | Why not |
|---|---|
| `raft-log` 0.4.6 | It syncs on a thread of its own, where the simulator allows only one thread to run at a time. We could not put the check that a file is still in place, or the health monitor's watch, around its syncs. Its cache defaults to 1 GiB, though that can be set |
| `raft-engine` 0.4.2 | It has a trait for the file system, which would do for those checks. But it starts a thread for its metrics and a pool for recovery, and brings protobuf, prometheus and lz4. It is made for thousands of Raft groups |
| A second redb for the log | Each append is still a leaf, its branches and a header, in different places |
| A series of files, deleted when purged | Every append changes a length, so on most file systems its sync waits for the journal, unless files are filled with zeros beforehand. Creating them needs syncs of the folder. An operator could restore some and not others |
| One file that is rewritten to purge it | Commits would wait for the last copy, the rename and two syncs |
| **One file of numbered frames, whose room is used again** | Chosen. It is about 500 lines |

The two libraries were read, not run. With either, the pairing of the two files, the takeover and the checkpoints of [2601](2601-checkpoints-that-hold-no-writer.md) would still have been ours.

## The design

A write is one *frame*: whole pages, with the log's id, a number, the vote and the other marks, and the entries. It goes into the first gap that fits, and nothing that the log needs is overwritten.
A voter that starts looks at the first bytes of each page, so the order on the disk does not matter. Truncating and purging are frames too. The cost is a page for each sync, however small.

- **Torn or damaged.** A frame is written only after the one before it is synced, so only the highest number can be torn. A missing frame below it is damage. A lone voter adds an empty frame after each write, as it added an empty transaction before.
- **The state after a start.** Much rests on what a starting voter had applied: the members that it knows, whether a change of voters was committed, the comparison of histories. A checkpoint may be seconds older.
  So each frame says how far the log had been applied, and the voter replays that much before it does anything else. It then has exactly the state that the single file gave it.
- **One file without the other.** An old state catches up from the log if the entries are there. Every other mismatch counts as damage, and the voter is rebuilt as an empty one.
  We first meant to go on from a state whose log is missing, as from an old disk. But such a disk is *known* to have forgotten, and a majority of them would have dropped commits without an operator's word.
- **A log without its state** could rebuild it, while nothing is purged. It does not, since the manual tells operators to remove `voter.redb` to give up a history.
- **The takeover** copies the old log into the new file and syncs it. Then one commit drops the old log and names the new. Before that commit the old file is whole by itself.

## What it gains

One client made 600 INSERTs of one row into three nodes on one ext4 disk, on a busy machine. The figures are a follower's, and include the checkpoints. Those of the disk are from one run each, and the others from three, made alternately.

| For each commit | 2668466f | Now |
|---|---|---|
| calls of `pwrite` | 16.5 | 1.2 |
| requests to the disk | 12.9 | 1.4 |
| bytes to the disk | 67 KiB | 5 KiB |
| CPU | 0.82 to 0.88 ms | 0.65 to 0.72 ms |
| median wait | 3.9 to 4.4 ms | 3.5 to 3.6 ms |
| slowest 1% | 15 to 16 ms | 12 to 21 ms |

Where syncs cost nothing, it gains nothing. With 12 writers in memory-backed storage, a follower took 0.22 to 0.26 ms of CPU for a commit, against 0.24 to 0.32, in three alternating runs.
An earlier pair, of which only the new build ran under a profiler, gave 0.28 against 0.25.

`write_bytes` in `/proc/PID/io` *rose*, from 68 to 114 KiB, which first looked like a loss. It seems to count whole folios of the kernel's cache. The table has what reached the block layer.

## Loads into 400 nodes

Sixteen COPYs loaded 17 GB into 400 nodes on a quiet machine of 32 cores with one ext4 disk. The builds took turns. All 22 queries were right after every load. A star marks a run beside a process that took 16 cores.

| | af6c95a7, with this log and packs | 2668466f |
|---|---|---|
| Load, s | 71.8, 71.4, 80.1, 79.0\*, 78.9, 82.0, 76.0, 81.9\* | 83.1, 77.4, 95.8, 116.3\* |
| Files at the end | 4,508, 4,497, 7,771, 11,566\*, 11,401, 9,308, 5,403, 15,137\* | 139,895, 391,307, 430,701, 421,738\* |
| Longest sync of the log, ms | 251, 326, 233, none logged\*, 319, 246, 274, 253\* | not logged |
| Queries' CPU over DuckDB's straight afterwards, geometric mean | 4.15, 4.28, 4.33, 6.05\*, 5.52, 4.05, 4.80, 5.16\* | 4.31, 4.26, 4.97, 6.75\* |

All eight passed, but so did all four of the old build, which fails on other machines. So the evidence for the fix is the longest sync: a third of a second, where 20 seconds had been seen and 8 make a voter count as down.
We had expected less CPU too. A load and its queries took 2,350 to 2,550 core-seconds, against 1,843 to 2,499.
On another machine, 5e4a89fa loaded once beside a full compilation, in 99.3 s, with 9,152 files and a longest sync of 257 ms.

## Tests

`disk_tests.rs` stops before every sync of a voter's life, and of a takeover. It builds what a loss of power may leave there, sector by sector, and opens that. It also fails each sync in turn, and damages each page of the log.
