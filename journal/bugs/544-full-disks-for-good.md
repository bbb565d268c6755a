# Full disks stayed full

**How it showed.** Loads filled all disks. Raft stopped, so `DROP TABLE` could not make room.

**Cause.** Segments could take a disk's last block.

**Fix.** Each write of a segment or a cached copy looks at the free space, and leaves a sixteenth of the disk, at most 1 GiB (`memory/src/disk_space.rs`).

**Test.** `scarcity::segments_leave_a_reserve_in_which_a_table_can_be_dropped`.

**Cost.** That much of each disk, and one `statvfs` for each write.
