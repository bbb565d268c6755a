# A small commit went into a disk's reserve

**Found by** the check of the promises, and left open in [2480](2480-what-grows-under-small-commits.md). Whether a commit may be inlined was decided by the last probe of the disk, which is up to two seconds old.

**The fix.** A transaction has its node look at the free space before its first write (`shards/src/room.rs`). The look runs on a thread for disk work, beside the call for the snapshot, so the statement does not wait longer for it.
If it takes two seconds, the last answer stands, and nobody waits again until a look has ended.

| option | why not |
|---|---|
| Look on the session's thread | It would save two wake-ups, but a disk that hangs could hold that thread |
| Look at the commit | The rows could then go only to this node's disk, which is the full one |
| Look only when the disk is nearly full | Another program can take any amount at once |

**Test.** `inlining::a_commit_just_after_a_disk_has_filled_leaves_the_reserve_alone`, which was expected to fail.

**Left.** That covers the disk of the client's node, and so nodes that share a disk. A voter's disk that fills by itself is still reported by its probe, within about three seconds. A follower cannot refuse an entry.
