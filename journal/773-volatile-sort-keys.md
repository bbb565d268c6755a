# Volatile sort keys stood for the wrong outputs

**How it showed.** In `SELECT random() a, random() b .. ORDER BY random()`, `a` and `b` differed, where PostgreSQL has one number. Worse, `ORDER BY b` and `DISTINCT ON (b)` went by `a`.

**Cause.** A key became the first output with an equal expression, whichever one it named, and no other output shared its value.

**Fix.** `draw_keys` gives each volatile key the output that it names. Without `DISTINCT`, other mentions of the same expression in the select list take its value, as in PostgreSQL 15.

**What stays.** PostgreSQL's sharing follows from where its plan has a projection. With grouping sets or `DISTINCT ON`, this rule does not match it. Each number is still random, and the rows are sorted by the key. `tests/known_oddities.rs` shows both. A series is in [782](782-a-sorted-series-shared-one-random-key.md).

**Test.** `tests/sql/spellings.slt`.

**Cost.** None.
