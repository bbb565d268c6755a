# A copied formula was bound to a newer function

**Found by** an independent test of the fixes to SQL.

**How it showed.** After `CREATE FUNCTION lower(varchar)`, `LIKE t INCLUDING ALL` and `ALTER COLUMN .. TYPE` gave 0A000 if a formula of `t` called `lower`.

**Cause.** Both define the stored text again, and it was taken for a new one.

**Fix.** They mark it as a copy, in which users' functions do not compete.

**Test.** `function_calls.slt`.

**Cost.** None.
