# On the catalog, arrays and their items had no names

**How it showed.** The columns `(array_agg(x))[1]`, `a[1]` and `ARRAY[x]` were called `?column?`. PostgreSQL calls them `array_agg`, `a` and `array`.

**Cause.** `own_name` knew neither form.

**Fix.** It knows both.

**Test.** `tests/catalog_answers/queries.sql`.

**Cost.** None.
