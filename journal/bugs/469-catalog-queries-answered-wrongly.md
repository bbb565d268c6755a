# Eleven kinds of queries on the catalog were answered wrongly

**How it showed.** For example, a `HAVING` that reads no column left a row with a count of 0, and `to_regclass` missed a table whose name begins with a digit.

**Cause.** Most are DataFusion's: it pushes such a condition below an aggregation, drops what a window inherits, takes a position in grouping sets for a constant,
loses the order of a DISTINCT aggregate, computes an outer aggregate inside, repeats the key of USING, wraps sums and ignores a NULL count. We read names as SQL, cut a type at its first bracket,
and took any name in a system schema to exist.

**Fix.** A limit above such an aggregation keeps conditions there. Names and types are read as PostgreSQL does. A term of a sum may have 29 digits. The rest is refused.

**Test.** `tests/catalog_answers/queries.sql`, `tests/sql/catalog.slt`.

**Cost.** Those constructs are 0A000, also where they happened to be right.
