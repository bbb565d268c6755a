# PURGE of a partition kept its own states

**Found by** an independent test of sessions.

**How it showed.** `ATTACH`, `PURGE TABLE` and `DETACH` in quick succession left the states from before the `ATTACH` readable.

**Cause.** For a partition, a purge named only the parent.

**Fix.** It names the partition too, and a purge of the parent names all partitions that have states.

**Test.** `undrop::an_attached_table_keeps_its_history_until_that_is_purged`.

**Cost.** None.
