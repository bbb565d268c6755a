# What a lake table's log said oddly was taken for nothing

**Found by** an independent test of loads and lake tables.

**Symptom.** A `current-snapshot-id` above 2^63 gave an empty table. By reading, a manifest's field under another name, or a Delta partition value that is no string, became NULL.

**Cause.** `as_i64()` and `as_str()` give the same for a missing value and an unreadable one. Manifests were read by the names of their fields, which the format does not fix.

**Fix.** An unreadable number or string is an error. A table without `current-snapshot-id` has that of its main branch, and the two must agree. Fields get their names from their ids before a manifest is decoded.

**Test.** `test_a_snapshot_id_that_is_no_long`, `test_manifests_are_read_by_their_field_ids` and `test_a_partition_value_of_delta_that_is_no_string` in tests/clients/test_lake_doubts.py.

**Cost.** None.
