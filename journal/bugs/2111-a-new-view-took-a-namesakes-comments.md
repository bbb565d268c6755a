# A new view took its namesake's comments

**Found by** a random test of definitions.

**How it showed.** `CREATE VIEW` under a name that was taken got XX000 instead of 42P07, if the other view had a comment on a column that the new one lacked.

**Cause.** The comments of the view that is replaced were copied even without `OR REPLACE`, where nothing checks that its columns stay.

**Fix.** They are copied only with `OR REPLACE`.

**Test.** [dependencies.slt](../../tests/sql/dependencies.slt).
