# Very large and very small quotients could not leave as decimals

**Found by** a review of the known issues.

**How it showed.** An average of microseconds since 1970, or `0.15 * share`, was error 22003 over Flight and in an export to Parquet.

**Cause.** The scale was chosen from the query. [781](781-what-stays-different.md) held that Arrow needs the type before the first value. But a Flight query has run to its end before its schema is sent.

**Fix.** For Flight the coordinator reads the finished answer once more, and takes another scale if the usual one does not hold it. An export does so only after it has met such a value, and then writes again. A column whose values need over 38 digits between them is still 22003. Three tests demanded the error for values that now arrive, and now demand it for such a column.

**Test.** `test_very_large_and_very_small_quotients_arrive`, `test_computed_numerics_are_exported_as_decimals_or_not_at_all`, and `lake::very_large_and_very_small_quotients_are_exported_with_all_their_digits`.

**Cost.** A Flight answer with a computed numeric is decoded twice. An export that used to fail runs its query at least three times.
