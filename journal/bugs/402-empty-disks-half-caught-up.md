# Empty disks that had only begun to catch up

**How it showed.** Two empty voters began to copy the log, its only holder stopped, and they elected a leader without its last commits.

**Cause.** A disk counted as empty only until its first entry, and after four seconds without a leader each vote fence was lowered to what any three witnesses said.

**Fix.** Such a voter is not recovered (401), so it is no witness. A vote fence is lowered only on evidence that would do for a start, and never raised.

**Test.** `simulation`: `empty_disks_that_have_not_caught_up_are_no_witnesses`.

**Cost.** The catalog waits for the holder.
