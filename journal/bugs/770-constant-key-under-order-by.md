# A constant key of a ROLLUP could not be sorted by

**How it showed.** Since [480](480-constant-keys-of-grouping-sets.md), `SELECT 'all' AS label, k .. ROLLUP (label, k) ORDER BY 1, 2` was refused, although its answer had been right.

**Cause.** Every sort by such a key was refused, because PostgreSQL 15 ignores it.

**Fix.** It is answered if all later keys are left out whenever the constant is, and put their NULLs at the same end. The true order is then also an order by the later keys alone, and so one that PostgreSQL may give.

**Test.** `tests/sql/oddities.slt`.

**Cost.** None.
