# An unread recursive or nested WITH needed privileges

**Found by** its author, and known before.

**How it showed.** 42501 for a table that the statement would never read.

**Cause.** Needs were held back only for plain queries at the top, since a nested one may name a column of its surroundings.

**Fix.** They are held back for all, except those on relations of the surroundings.

**Test.** `tests/rights/mod.rs`.

**Cost.** None.
