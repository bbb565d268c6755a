# The catalog accepted constant keys, and DISTINCT in a window

**How it showed.** `ORDER BY -1` and `count(DISTINCT x) OVER ()` were answered. PostgreSQL rejects both.

**Cause.** DataFusion takes what is no position for a constant, and has such windows.

**Fix.** A constant key of `ORDER BY` or `GROUP BY` that is no position gets PostgreSQL's error. The window is refused (0A000).

**Test.** `tests/catalog_answers/queries.sql`.

**Cost.** None.
