# Another table's lost file dropped a sound derived table

**Found by** an independent test of requests under faults.

**How it showed.** After XX001 on a table that was joined with it, an admin's rollup was gone.

**Cause.** Any lost file condemned all derived tables of the plan.

**Fix.** They are reported only once the query has succeeded without them. A file of another table that returns between those two attempts would still cost them.

**Test.** `derived::another_table_s_lost_file_ends_no_derived_table`.

**Cost.** None.
