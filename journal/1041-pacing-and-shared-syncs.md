# Why a load of 400 nodes stalled: one lock, and syncs without a limit

**Problem.** `shardline bench --nodes 400 --memory 128MiB --gb 17` finished its load in 1 run of 3 at `b0da9c4`. [833](bugs/833-an-uneven-overload.md) had seen 2,000 threads blocked in the kernel, but not where.

**What they waited for.** We read `/proc/PID/task/*/stack` of 55 of the nodes every four seconds. Up to 2,800 of their threads were blocked at once, and most of them not in a sync, as we had guessed, but in `rename`.

- A segment is written in `partial/` and then renamed into its replica's folder. Linux takes one mutex for the whole file system for a rename between directories. Its holder may wait for the disk, and then all 400 nodes wait for it.
- Sixteen `COPY`s end together, and each leaves a segment on three nodes for each of 1,600 shards. The load makes about 420,000 files.
- Each file had three syncs: its own, its folder's, and that of the directory above.
- A writer's own copies were synced on the blocking threads of the `heavy` pool. That has 80 more for each worker, which are meant for long computations. So the syncs of one node had hardly a limit, and the probes and the voters' logs queued behind them.

**Three changes.**

| | What it is |
|---|---|
| link | A file gets its name by `link` and `unlink`, which lock only their own folders. `rename` remains for a name that exists, and for file systems without links. |
| queue | One queue of syncs for each disk, served by two more threads than the node has workers. Files that wait together share their folder's sync, and the directory above is synced only after a folder was made. |
| pacing | While 16 of a node's segments are unconfirmed, each write sends its next one only when its last is confirmed. |

**Measured** with `3055154`, which switches each by itself and has the sampler. It is the load alone, on 32 cores and ext4 without a journal, one run each in a new directory. All runs have [1040](1040-a-verdict-is-advice.md).
The machine ran nothing else, but its host was busy, and unevenly so. So the failures and the threads say more than the seconds.

| Changes | Outcome | Verdicts | Most blocked threads seen in 55 nodes | Core-seconds lost to the host |
|---|---|---|---|---|
| none | 58000: one call on a coordinator's disk took 14 s | 2 or more | 1,253 | 826 |
| link | 58000: the catalog did not answer | 2 or more | 1,720 | 912 |
| queue | not done after 200 s, with no failure | 6 | 196 | 1,819 |
| pacing | 40003: the catalog did not answer | 8 or more | 3,000 | 786 |
| link and queue | 167.5 s | 1 | 207 | 857 |
| **all three** | **133.0 s** | **0** | 229 | 550 |

No change is enough alone. The link alone only moves the crowd from the lock to the disk, where it starves the voters. One verdict starts up to 16 `COPY`s again.

**What failed.** At first a write waited for any of its segments in flight. With two replicas of a shard unwell, each segment spends two seconds on them before it turns to stand-ins, and those now came one after the other:
in the simulation a write took 6 seconds, where 5 are promised. So a segment leaves the count when it turns to nodes that are unwell.

The queue also hid slow disks from the judge. An independent check made each `fsync` take 6 seconds on two nodes of five, while `fdatasync`, which the disk's probe uses, stayed prompt. `b0da9c4` made 89 commits in 50 seconds, and ours 2 to 4.
The probe of the file threads had stood in their queue, and now always found one free. So it now waits in the new queue too, for at most 8 seconds if that moves. That gave 81 commits, of which the longest took 8.4 seconds, against 5.1.

**A queue must not look like a hang.** A writer gives up on a copy after 20 seconds without progress, and a file that waits for its sync sends no bytes. So its receiver now says every two seconds that it has synced other files, if it has.

**Not built** (all reasoned):

| Option | Why not |
|---|---|
| One `syncfs` for a whole group | It also writes all spill files, and whatever 399 other nodes have dirty. Before Linux 5.8 it reports no write errors. So each file keeps a sync of its own. |
| One semaphore for all of a node's segments in flight | A replica that hangs would hold its permits, and with them writes that do not need that replica. |
| Writing a file in its final folder | A writer learns the folder only when the segment is whole, and a start would have to search all folders for half-written files. |

**What is left.** In the last third of the load about half of the cores are idle, while the disk takes 35,000 writes a second. Only fewer files would mend that.
