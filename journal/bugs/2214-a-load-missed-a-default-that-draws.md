# A load stored NULL for a default that draws from its own table

**Found by.** An independent test of loads.

**Cause.** The loader looked for defaults only in `CREATE TABLE`. One that draws from the table's own serial is set by a later statement of the definition.

**Fix.** It reads those too.

**Test.** `test_a_default_that_draws_from_its_own_table_is_applied` in `tests/clients/test_values.py`.
