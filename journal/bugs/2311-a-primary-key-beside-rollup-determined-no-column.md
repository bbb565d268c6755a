# A primary key beside ROLLUP determined no column

**Found by** an independent test of queries against PostgreSQL.

**How it showed.** `SELECT name .. GROUP BY id, ROLLUP (year)` gave 42803.

**Cause.** The rule applied only to a single grouping set.

**Fix.** It applies to a key that is in every set.

**Test.** `keys.slt`.

**Cost.** None.
