# A definition told a sequence's position

**Found by** reading, and confirmed by the test of two clusters.

**How it showed.** `shardline.definition_of` gave `RESTART WITH` to a role that had no privilege on the sequence.

**Cause.** Definitions are public, and this one has a count in it.

**Fix.** Without `SELECT`, the plain form shows an unused sequence. The exact form is refused, since a backup made from it would repeat values.

**Test.** `rights::twins`.

**Cost.** None.
