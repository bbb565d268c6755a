# A COPY failed when its own node's disk filled

**How it showed.** Two expected failures in `filling_disks`. Both ended with 53100, although three other nodes had room.

**Causes.** A disk refuses spill files well before segments. In between, the COPY's rows for another attempt went to memory, and then were dropped. The attempt left the disk only once segments were refused too, and could not start again by then.
And an attempt that had left the disk still needed it: an outbox that stayed full for 0.4 seconds spilled, and failed.

**Fix.** The attempt leaves its own disk as soon as that refuses spill files for lack of room. A full quota still does not count, since it fails no segment.
An outbox spills only because it cannot tell a slow receiver from a cycle. Without room it now waits ten seconds for a frame to leave before it fails. That holds for all statements, so one in a true cycle hears of a full quota ten seconds later.

**Tests.** `a_copy_outlasts_its_own_disk_filling_slowly` and `a_copy_leaves_its_own_full_disk_while_it_can_still_start_again`, which now demand success.
