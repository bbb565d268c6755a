# Volatile sort keys stood for the wrong outputs

**How it showed.** In `SELECT random() a, random() b .. ORDER BY random()`, `a` and `b` differed, where PostgreSQL has one number. Worse, `ORDER BY b` and `DISTINCT ON (b)` went by `a`.

**Cause.** A key became the first output with an equal expression, whichever one it named, and no other output shared its value.

**Fix.** `draw_keys` gives each volatile key the output that it names. Without `DISTINCT`, other mentions of the same expression in the select list take its value, as in PostgreSQL 15.

**Later.** A series is in [782](782-a-sorted-series-shared-one-random-key.md). Grouping sets and `DISTINCT ON` are in [783](783-random-keys-under-grouping-sets-and-distinct-on.md).

**Test.** `tests/sql/spellings.slt`.

**Cost.** None.
