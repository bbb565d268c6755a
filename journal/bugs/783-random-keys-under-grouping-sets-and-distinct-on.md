# Random sort keys were not shared under grouping sets or DISTINCT ON

**How it showed.** In `SELECT random() a, random() b .. GROUP BY ROLLUP (n) ORDER BY b`, and in `SELECT DISTINCT ON (n) .. ORDER BY n, a`, `a` and `b` differed. PostgreSQL has one number.

**Cause.** `DISTINCT ON` was treated like `DISTINCT`, though PostgreSQL shares a key whenever there is an `ORDER BY` and no plain `DISTINCT`. Under grouping sets, each repetition of an output had a placeholder, which hid that it was volatile.

**Fix.** `draw_keys` shares by that rule, and `restore_volatile` takes the placeholder from a volatile output that is no key of the grouping. 36 forms were compared with PostgreSQL 15, and all agree.

**Test.** `tests/sql/spellings.slt`.

**Cost.** None.
