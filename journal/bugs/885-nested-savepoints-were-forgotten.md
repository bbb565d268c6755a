# Nested savepoints of one name were forgotten too soon

Found by: an independent tester of the fix in [880](880-a-refused-savepoint-undid-the-statement-before.md), which caused it.

**How it showed.** On an idle cluster, a recursive routine nested 40 savepoints of one name, each with a small insert. The 18th `RELEASE` failed with 3B001.

**Cause.** Hidden savepoints were forgotten once more than 16 took over 1 MiB, although there was room.

**Fix.** That now applies only to the name that pgJDBC's `autosave` uses, since the driver only goes back to the latest. Any other is forgotten only where the new savepoint would be refused.

**Tests.** `nested_savepoints_of_one_name_are_all_kept_while_there_is_room` in [transactions.rs](../../tests/transactions.rs) failed before, and the tester's program now passes at 100 deep.
`savepoints_of_one_name_stay_within_the_budget` in [hoarding.rs](../../tests/hostile/hoarding.rs) guards the other side.

**Cost.** A program that repeats another name and releases none can fill the quota, as it can with many names. No format changed.
