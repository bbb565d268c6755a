# ATTACH discarded a table's history

**Found by** an independent test of sessions, as a lead.

**How it showed.** Within two seconds of `ATTACH PARTITION`, the table's past states were gone.

**Cause.** A partition is a view, so the leader took those for states of a table that cannot come back.

**Fix.** They stay while the partition does, are listed for its owner, and can be read after a `DETACH`.
That numbers the columns anew, so a dropped column's values could have passed for those of a later column. The states are therefore marked at the `ATTACH`, and only the owner reads them.

**Tests.** `undrop::an_attached_table_keeps_its_history_until_that_is_purged`, and the simulation's `an_attached_table_keeps_its_history`.

**Cost.** An `ATTACH` reads the list of past states once.
