# One query filled the disk that nodes share

**How it showed.** Three nodes each took half of the same free space for spill files, and other clients' INSERTs failed.

**Cause.** The quota was worked out when a file was made, and never fell while it grew.

**Fix.** It is worked out before each write. Spill files also leave twice the catalog's reserve (544), whatever the quota, so they are refused before segments are.

**Test.** `scarcity::spill_files_leave_room_for_writes_on_a_disk_that_others_have_nearly_filled`.

**Cost.** One `statvfs` for each write. A query that spills is refused sooner on a disk that is nearly full.
