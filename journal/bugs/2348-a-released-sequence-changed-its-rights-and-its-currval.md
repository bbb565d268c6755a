# A released sequence changed its rights and its currval

**Found by** an independent test of the fixes for [2102](2102-a-new-default-dropped-a-sequence.md) and [2183](2183-no-grant-allowed-setval-of-a-serial.md).

**How it showed.** After a serial column got a new default, `UPDATE` on the table allowed `setval`, and the grant on the sequence did not. Its `currval` could be that of the column's next sequence, or of a draw before a rollback.
Default privileges on sequences did not reach a new serial column.

**Cause.** The two fixes did not know of each other. And a session remembered values by table and column, which a released sequence leaves behind.

**Fix.** The right to set a column's sequence becomes `UPDATE` on the named one, and default privileges give it. A session also remembers the counter, whose id the released sequence takes.

**Wrong guesses.** The counter alone would not do, since a `RESTART` replaces it and `currval` outlasts that.

**Tests.** `the_right_to_set_a_serial_comes_by_default_and_outlasts_a_new_default` and `currval_stays_with_a_sequence_that_leaves_its_column`.

An independent test of this fix found `currval` lost after a restart and then a release. The session's value now also passes to a later heir that the column owns.
