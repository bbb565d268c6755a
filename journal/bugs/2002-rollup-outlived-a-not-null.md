# A rollup outlived the NOT NULL that it relied on

**Found by** an independent test of derived tables.

**How it showed.** A sum of 0 came as NULL after a column had lost its NOT NULL, taken NULLs, had them filled in, and got it back.

**Cause.** A sum of a NOT NULL column is stored without a count. Upkeep went on while there were NULLs, and dropped the difference from NULL to 0 as empty.

**Fix.** `Definition::fits` demands NOT NULL of the columns of such a sum, unless a condition compares them. That follows from the definition, so nothing new is stored. A difference is only ever taken between two versions that both fit. The new version of the wire changes the stamp of definitions, so those of earlier builds are not read.

**Test.** `derived::a_rollup_takes_in_no_null_that_it_does_not_count`.
