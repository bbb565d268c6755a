# The functions of sequences asked for too little

**How it showed.** UPDATE on a table let a role set its identity back. By reading, `lastval` asked for nothing, and `pg_sequences.last_value` for any privilege at all.

Found by: an independent test of the guards.

**Cause.** A column's sequence went by the privilege of the same name on its table.

**Fix.** `setval` takes the owner, or the right to write everything. The other two take SELECT or USAGE.

**Test.** `no_grant_on_a_table_lets_a_role_set_its_sequence` in [functions.rs](../../tests/rights/functions.rs).
