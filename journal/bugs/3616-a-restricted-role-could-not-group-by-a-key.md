# A restricted role could not group by a primary key

**Found by** a review of the code, and shown by an independent test.

**How it showed.** `SELECT id, name FROM t GROUP BY id` was 42803 for a role under a row policy, or with grants on columns.

**Cause.** The binder knew the key only of a bare scan, and both wrap the scan.

**Fix.** It takes the key from the relation's fields.

**Test.** `rights::columns::a_restricted_role_can_group_by_a_primary_key`.

**Cost.** None.
