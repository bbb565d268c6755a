# A reader's cursors took every file descriptor

**How it showed.** On a node of 1 GiB with a limit of 1,024 open files, a reader declared about 2,300 cursors WITH HOLD. The admin's INSERT then failed with "Too many open files".

**Cause.** An unread answer keeps its spill files open, and only its memory was counted.

**Fix.** Cursors, portals and unread answers are limited to a quarter of `RLIMIT_NOFILE`, with a few spare for each other user. Beyond that a query gives 53000.
An answer may keep two files, so a user at all limits and strangers on all ports can together still exhaust the descriptors. The files of running statements have no share.

**Test.** `a_user_s_cursors_leave_descriptors_for_others` in `tests/hostile/fairness.rs`.

**Cost.** Small answers count too, though they have no file: 256 at a limit of 1,024.
