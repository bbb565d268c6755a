# Medians of many columns took cubic time

**Found by** an independent test of the limits.

**Symptom.** Twelve medians of 100,000 rows spilled gigabytes. Each in a subquery, they took half a second.

**Cause.** Every row was repeated for each argument, and a window for each argument sorted all copies. DISTINCT aggregates were spared that by aggregating each argument apart, but ranked ones were excluded.

**Fix.** They are aggregated apart too, from three arguments on. Twelve take 0.4 seconds. With grouping sets they still go the old way.

**Test.** `percentiles_of_many_columns_spill_nothing_and_equal_those_of_each` in tests/memory.rs.

**Cost.** The input is scanned once for each argument, or held if it is costly.
