# Distinct items on the catalog were not sorted

**How it showed.** `array_agg(DISTINCT x)` and `string_agg(DISTINCT ..)` gave their items in any order. PostgreSQL sorts them.

**Cause.** DataFusion finds distinct values by hashing.

**Fix.** The finished array is sorted, and `string_agg` is joined from such an array. An `ORDER BY` within the aggregate was not chosen, since it is refused beside another.

**Test.** `tests/catalog_answers/queries.sql`.

**Cost.** Such a `string_agg` collects its values twice.
