# Only one sign was part of a number

**How it showed.** `-(-2147483648)` was 22003, and `ORDER BY -(-1)` did not sort. PostgreSQL gives a bigint, and sorts by the first column.

**Cause.** The second sign was an operator.

**Fix.** All minus signs belong to the literal. On the catalog, a position with signs is refused (0A000).

**Test.** `tests/sql/spellings.slt` and `tests/catalog_answers/queries.sql`.

**Cost.** None.
