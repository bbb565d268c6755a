# FOR UPDATE conflicted with any definition after current_setting

**Found by** an independent test of the fixes to SQL.

**How it showed.** The commit got 40001 when an unrelated table was created. A mistyped column under a savepoint did the same.

**Cause.** Settings are looked up through the catalog's directory, and its use counted as reading definitions. So did every error of class 42.

**Fix.** Settings do not count, and such errors count only under `SERIALIZABLE`.

**Test.** `for_update_ignores_definitions_that_it_has_not_read`.

**Cost.** None.
