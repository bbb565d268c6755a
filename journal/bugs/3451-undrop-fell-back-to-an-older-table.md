# UNDROP fell back to an older table

**Found by** independent tests of storage and of sessions.

**How it showed.** `UNDROP TABLE t` succeeded with yesterday's `t` in three ways: after `DROP TABLE t` in the same transaction, after history had given up today's `t` for its room, and after the drop of a partition called `t`.
A table that had come back, been attached and been dropped as a partition returned with the rows of its first drop.

**Cause.** It took the newest kept state of that name. Nothing recorded a drop that left no state, or a state that had gone.

**Fix.** Either event marks the earlier states of that name and of that table as superseded, in the same commit, and `UNDROP` takes no such state ([3450](../3450-what-undrop-knows.md)). A transaction's snapshot knows the names that it has dropped.

**Tests.** `undrop::undrop_never_falls_back_to_an_older_table`, `undrop::random`, and the simulation's `an_older_table_does_not_stand_in_for_one_that_was_given_up`.

**Cost.** A new stored object, from cluster version 10 on. A commit that drops a partition, or a table that is not kept, reads the list of past states once.
