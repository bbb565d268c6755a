# A test took a listing of the disks for the files that must stay

**How it showed.** `files_go_once_no_snapshot_sees_them_and_no_write_may_commit_them` failed in CI, and then in 6 of 64 runs on a busy machine.

**Cause.** The test was wrong. It listed all files just after a node's restart, and demanded that each of them stay. In three of the four failures that we read, the listing had a copy that was still in `partial/`. In the fourth it had the only copy of a segment beyond the 48 that were needed, presumably of an attempt that had to start again. The sweep was right to delete both.

**Fix.** The test counts the segments that three writes need. Exactly those must be left, each with the copies that it had, up to three, and none of the garbage. It now also ends the reader's snapshot, and waits until three files of each live segment are left and no other.

**Test.** Itself. In 32 runs on a far busier machine it failed once, at its start, with 58000 while no replica answered in time.

**Cost.** The test waits for one more sweep, of at most 45 seconds.
