# The audit record silently lost confirmed grants

**Found by** an independent test, from the manual's own admissions.

**How it showed.** A `GRANT` that held was missing after its node lost power, had a full disk, or was paused.

**Cause.** Rows were written later and never synced, a full disk skipped them, and a reading left silent nodes out.

**Fix.** A transaction that changes rights syncs its rows before it commits, and fails if it cannot. Other rows are synced in the background, and stay in memory while that fails. A reading fails unless every member that it asks for answers. Rows in the catalog would also outlast a drain or a lost disk, but need a new format and a rule for their end. I did not try that, so [it is open](../../docs/known-issues.md#leaks).

**Test.** `audit::rights_change_only_once_the_record_is_synced` and `a_reading_that_lacks_a_node_fails_and_a_kill_loses_no_change_of_rights`.

**Cost.** One sync for each such transaction, and up to five a second for each kind while rows arrive. The record may use some of a full disk's reserve.
