# A partition did not supply a struct's member

**Found by** an independent test of loads and lake tables.

**Symptom.** A table partitioned by `address.country`, whose files lack that member, gave NULL for it.

**Cause.** Partition values were kept only for top-level columns.

**Fix.** They are kept for members too, and fill those that a file lacks. If the file lacks the whole struct, the read is refused with 0A000.

**Test.** `test_a_partition_supplies_a_structs_member` in tests/clients/test_lake_doubts.py.

**Cost.** None.
