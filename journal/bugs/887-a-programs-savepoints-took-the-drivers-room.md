# A program's savepoints took the driver's room

**How it showed.** With pgJDBC's `autosave=always` and `prepareThreshold=1`, a program set savepoints of its own while the node's quota was full. After about 25, the driver's `ROLLBACK TO` was refused.
The commit raised nothing, and none of 130 acknowledged rows was saved.

**Found by** an independent tester of [884](884-a-full-quota-refused-a-rollback.md).

**Cause.** Each of the program's savepoints is a prepared statement of its own, which the driver does not close at once. They used up the 8 KiB that all such statements shared.

**Fix.** Half of that room is only for the driver's few texts: those that name its savepoint, and those of one word, such as `ROLLBACK`.

**Test.** `a_full_quota_refuses_no_step_of_going_back_to_a_savepoint` in [hoarding.rs](../../tests/hostile/hoarding.rs) now fills the rest first, and failed before.

**Cost.** Under a full quota, a program is refused about the tenth such statement that it keeps, where it was the twentieth. No format changed.
