# A passing shortage erased history

**Who found it.** A review of the code suspected it, and an independent test showed it.

**How it showed.** A reader's sort spilled for a few seconds, and a dropped table of 100 MB was gone for good.

**Cause.** One look at one disk decided, in which spill files counted as used.

**Fix.** See [3402](../3402-history-goes-last.md).

**Test.** `only_a_shortage_that_lasts_or_that_writes_run_into_lowers_the_limit`, and the random histories of `history_at_risk.rs`.

**Cost.** When others fill a disk, history makes room 30 seconds later than it did.
