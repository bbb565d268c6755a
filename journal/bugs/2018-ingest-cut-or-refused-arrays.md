# An ingest cut or refused arrays

**Found by** an independent test of clients.

**How it showed.** `{ABCDEF}` went into a `varchar(3)[]` as `{ABC}`. The ADBC driver for PostgreSQL could not create a column of lists, and an empty list fitted only `text[]`.

**Cause.** Text was read by an explicit cast. The parser lacked `text ARRAY`. A list without a type was taken for texts.

**Fix.** Text is read without a length, and then assigned. Such a list is a quoted literal as a parameter, and is read as text in an ingest.

**Test.** `test_lists_are_ingested_into_a_new_table` and `test_a_list_without_a_type_fits_any_array_and_no_member_is_cut`.
