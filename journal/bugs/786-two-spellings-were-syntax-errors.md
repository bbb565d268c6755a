# Two valid spellings were syntax errors

**How it showed.** `name'abc'` and `x OPERATOR(pg_catalog.=) ANY (..)` gave 42601.

**Cause.** `sqlparser` reads a literal only after a type that it knows, and only a bare operator before `ANY` or `ALL`.

**Fix.** Our dialect reads both, the second for the six comparisons. `name'abc'` means `'abc'::name`: it works in a query on the catalog, and is 0A000 elsewhere, where there is no such type.

**Test.** `tests/catalog_answers/queries.sql` and `tests/sql/spellings.slt`.

**Cost.** None.
