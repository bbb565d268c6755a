# On the catalog, string_agg took numbers

**How it showed.** `string_agg(attnum, ',')` gave an answer. PostgreSQL gives 42883.

**Cause.** DataFusion turns the argument into text.

**Fix.** `check_joined` gives 42883 for a number or a boolean, in a window too.

**Test.** `tests/catalog_answers/queries.sql`.

**Cost.** Such a query now needs `::text`, as in PostgreSQL.
