# Constant keys of grouping sets gave other rows than in PostgreSQL

**How it showed.** `SELECT DISTINCT 5::int FROM t GROUP BY ROLLUP (1)` had two rows, and PostgreSQL 15 has one. Random queries showed the same for `ORDER BY` and windows, and for a key such as `now()::date` or `(SELECT 3)` that is repeated in `HAVING`. They also showed that of two keys for one column, a third output could follow the wrong one.

**Cause.** PostgreSQL 15 neither sorts by a constant nor compares it, even where a grouping set has made it NULL. Its answer then depends on its plan, so it cannot be imitated. For the third output it takes the first key in the select list, and we took the first in `GROUP BY`.

**Fix.** Those uses are refused (0A000, `bind/constant_keys.rs`), which replaces the matching of [473](473-window-missed-a-constant-key.md). The third output follows the select list. A key that starts with a bracket, as in `ROLLUP ((a + b) * 2)`, which the parser cannot read, is refused with 0A000 instead of as a syntax error.

**Test.** `tests/sql/corners.slt`.

**Cost.** The refusal, also of some queries in which the two happened to agree. A constant that is in every set, or in none, is not affected.
