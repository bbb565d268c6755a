# A restricted role could not group by a primary key

**Found by** a review of the design.

**How it showed.** `SELECT id, name FROM t GROUP BY id` gave 42803 under a policy or with grants on columns.

**Cause.** The key was read from a bare scan.

**Fix.** It is read from the fields of the item.

**Test.** `locking_clauses.slt`.

**Cost.** None.
