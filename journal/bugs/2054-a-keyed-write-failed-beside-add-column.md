# A keyed write failed beside ADD COLUMN

**Found by** an independent check of definitions. The fix of bug 1602 had only turned its XX001 into 40001.

**Cause.** A commit that compares its keys with newer rows read them by its own definition of the table, which lacked their new column.

**Fix.** The comparison takes the new columns into its definition first. Its own rows read as NULL there, as any older rows do.

**Test.** `keys_are_compared_with_rows_that_have_gained_a_column`.
