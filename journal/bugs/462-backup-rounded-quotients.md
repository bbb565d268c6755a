# A backup rounded stored quotients

**How it showed.** A table made from a quotient came back from a backup with 18 places for 20, and one with a large variance made every backup fail.

**Cause.** Its column had a type that no CREATE TABLE could name. The backup called it `numeric`, and rounded the rows to fit.

**Fix.** Every column now has a type that can be named ([461](461-create-table-as-rounded.md)), and neither a backup nor an export rounds.

**Test.** `backup::computed_numerics_and_the_times_in_views_come_back_as_they_were`.

**Cost.** The export of a query with a rounded result of over 18 places fails, until that is cast.
