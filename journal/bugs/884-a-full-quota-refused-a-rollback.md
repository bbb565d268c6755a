# A full quota refused a driver's own ROLLBACK TO

Found by: an independent tester of the fixes in [880](880-a-refused-savepoint-undid-the-statement-before.md) and [881](881-a-failed-begin-let-its-statement-commit.md).

**How it showed.** pgJDBC ran with `autosave=always` while other sessions filled the node's quota for what sessions keep. Its commit succeeded, and none of 105 acknowledged rows was saved.

**Cause.** The driver sends `ROLLBACK TO` as Parse, Bind and Execute, and the statement or its portal was refused with 53200. The driver hides that error, so the transaction stayed failed, and `COMMIT` undid it.
A `SAVEPOINT` that was refused for memory ended the same way.

**Fix.** When the quota refuses them, the statements and portals of `BEGIN`, `SAVEPOINT`, `RELEASE` and `ROLLBACK` come from 8 KiB that each session has for nothing else.
And two savepoints of a session may pass the quota: one with the driver's name, and one other. They are separate so that a program's savepoint cannot take the driver's place.

**Tests.** `a_full_quota_refuses_no_step_of_going_back_to_a_savepoint` in [hoarding.rs](../../tests/hostile/hoarding.rs) failed before. The tester's program now saves every acknowledged row.

**Cost.** For each session, 8 KiB and two savepoints that are not counted. A savepoint has no fixed size, but it copies only the session's settings and its transaction's list of segments, which are both counted and limited.
A session that keeps some twenty such statements prepared while the quota is full is refused the next (see [887](887-a-programs-savepoints-took-the-drivers-room.md)). No format changed.
