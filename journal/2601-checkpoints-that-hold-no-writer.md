# Checkpoints that hold no writer

With [a log of its own](2600-a-file-for-the-log.md), the state's scattered pages must still reach the disk some time, and that can take 20 seconds. redb has one writer, and syncs while it holds that lock.
A commit is acknowledged once it is applied. So a plain durable commit every few seconds would have moved the stall from the log to the state.

| Option | Why not |
|---|---|
| Sync the file first without the lock, then make a durable commit | That commit still writes what was changed meanwhile, and the megabyte of redb's buffer. By the measurements of 2600, 256 scattered pages can take 6 seconds |
| Skip redb's sync, and keep a read transaction open on the last synced commit, so that its pages stay | redb frees the pages of its own system tables as soon as a durable commit returns, whoever reads. After a crash the file would not verify |
| Keep later writes in memory until the sync ends | At 700 small commits a second, a slow sync would hold hundreds of megabytes |
| Send all writes to a side file, and copy them over in small synced steps | Every page is written twice, also when a voter is sent a gigabyte of state |
| **Return from redb's sync at once, and send writes to a side file only until the real sync has ended** | Chosen |

The header is held back until the pages are synced. So the file always leads to a whole commit, and redb's own sync after it has grown the file, which came in the middle of applying, is not needed.

The pages are first written back with `sync_file_range`, at most 16 runs or 2 MiB at a time. One `fdatasync` of 20 seconds would no longer hold up a commit, but the node's probe of its syncs would find the node unwell.

A voter makes a checkpoint every 5 seconds if it has applied anything, before each purge, after it was sent the state, and when it stops.

**A wrong guess.** We took the growth of a file for all or nothing. The simulator's loss of power leaves any length in between, and redb takes a length that is not a number of pages for damage.
Until now a sync had followed each growth at once. Two of four seeds failed: a loss of power made voters set sound files aside. The odd end is now ignored, and the test of the files makes such lengths too.
