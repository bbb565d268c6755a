# A COPY failed when its node's disk filled

**Found by.** An independent test of faults.

**Cause.** The full disk failed the attempt, and also the spill file in which the rows were kept for another attempt.

**Fix.** What the disk has no room for stays in memory, up to a quarter of the memory for work. If more than that arrives before the attempt fails, the COPY still gets 53100.

**Test.** `rows_that_the_disk_has_no_room_for_are_kept_in_memory` in `crates/coordinator/src/replay.rs`.
