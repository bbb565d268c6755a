# Where fencing, health, deadlines and the catalog's pieces meet

**Problem.** The work of entries 300, 301, 305, 310 and 315 to 317 was written side by side, and each part was reviewed alone. We read it again as a whole.
We found no way to lose an acknowledged write or to serve a part of a snapshot. We confirmed four lesser faults, each with a test that fails without its fix. All options that were not chosen were only reasoned about.

## A leader that is unwell, and stays

A call to a suspected voter was dropped after 200 ms and sent again. That rule was made for a silent leader, which is replaced in seconds. But a node that is unwell is suspected too, and may
lead on if no other voter is fit. If its commits then took over 200 ms, no caller ever heard an answer, and each proposal went into the log again at every round until the deadline.

| option | |
|---|---|
| Double the wait at each round | The wait for a silent leader grows too, and would end up to 3 s after the election. |
| Do not suspect an unwell leader | One whose disk hangs would cost each call 8 s. |
| **Keep the call open while the others are asked** | Chosen. The next round waits on the same call. A successor is found as fast as before. |

## A move, and a node that has just returned

Entry 301 left this open: the catalog counts a returned node's files until that node reports them lost, so a move could drop the third copy.

| option | |
|---|---|
| Skip nodes with the verdict "starting" | It lasts 10 s, and a new leader does not know it. |
| Record in the catalog that a node has looked | A second log entry for every start, and a new format. |
| **The rebalancer probes the nodes that stay, which refuse until they have reported** | Chosen. A report is in the log before the answer, and so before the drop. A restart after the answer is like one just after the drop. |

## Reports on all segments

`shardline.shards`, `.replication` and `.moves` held the state's read lock while a voter went through all listings. That was the reported part. Two such readers also took both threads on which Raft
writes its log, and both permits with which the voter serves the feed. Now a report copies the shard map, and reads the listings without the lock. A voter makes one at a time, under a permit of its own.

Reading one shard at a time would have needed no copy, but thousands of short reads could each wait behind an fsync. A cache would make the views stale, or if it were keyed by version, miss during every load.
So a reader can still keep one thread of each voter busy, and a report that takes over 8 s is never answered. We did not measure at how many segments that is.

## A relay's buffers

Each tunnel now reserves the 1 MiB that it can hold, so up to 16 MiB. It is never refused: statements can spill, but the two nodes may have no other way to each other.

## A shard whose disks were all replaced

An outside test emptied all three holders of a shard. A query then waited 20 s for 58000, and no table at all could be written until the one with the lost rows was dropped.
The shard's new replicas could never fetch the lost segments, so they never became complete, and no attempt had an owner for the shard.

| option | |
|---|---|
| Forget the lost segments | Queries would silently miss rows. |
| Replace the old replicas by the new ones | The disks may merely not have been mounted. A node that came back with one would find no replica of its own, and delete the last copy. |
| Let statements use incomplete replicas in this case | Owners, writers and the commit would each need the exception. |
| **A replica is complete if it lacks only segments that no disk has** | Chosen. The rule for dropping a replica is unchanged, so the old ones stay listed until the lost rows are dropped or come back. |

On seven real nodes the query now gives XX001 in 0.3 s, and another table is written in 0.2 s. A fetch takes a replaced node for one that lacks the file, and not for one that cannot be reached. That makes the error XX001. Meanwhile the shard is neither compacted nor split,
and the rebalancer goes on proposing drops that are refused, a few log entries a second.

## Suspicions that were wrong

- That a relayed connection escapes fencing. It goes through the same code as a socket, frame by frame.
- That tunnels could deadlock on the node's limit of unsent bytes, which a relayed connection holds while it waits for its tunnel. A tunnel does not draw on that limit.
- That the sweep could delete a file because of half an update. The versions and the watermark that it judges by move only with the last piece.
- That a cancel or a deadline could hide a commit in doubt. The commit runs outside the canceller, and a deadline in it gives 40003.

## What is left

A COMMIT that must compare deletion vectors on a node whose own disk hangs waits for that disk, since nothing may cancel a commit. We only read this, and did not reproduce it.
