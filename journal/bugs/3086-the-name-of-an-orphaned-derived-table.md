# The name of a derived table outlived its base table

**How it showed.** A script that drops its tables, makes them again and repeats `CREATE DERIVED TABLE` got 42P07, unless it had paused for a few seconds.

**Cause.** No commit waits for a derived table, so `DROP TABLE` leaves it to the cluster's upkeep to drop one.

**Fix.** `CREATE DERIVED TABLE` drops a namesake that has lost a base table, in its own transaction.

**Test.** `derived::the_name_of_a_derived_table_is_free_as_soon_as_its_base_is_dropped`.
