# Nested values lost their Parquet types

**Found by** an independent test of loads and lake tables.

**Symptom.** A UUID in a list or a struct became bytes, so a join on it found nothing. A struct with one of Spark's timestamps was refused.

**Cause.** Logical types and `INT96` were looked at only for top-level columns.

**Fix.** One function, `read_as`, is applied to every leaf, nested or not. That also makes a nested `ENUM` text. Spark's legacy calendar is refused in a nested column only for a value that it would change.

**Test.** `test_nested_values_mean_what_they_do_in_a_column_of_their_own` in tests/clients/test_lake_doubts.py.

**Cost.** A list of UUIDs is `uuid[]`, where it was `bytea[]`.
