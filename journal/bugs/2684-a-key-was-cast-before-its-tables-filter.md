# A join's key was cast before its table's own filter

**Found by** an independent test against PostgreSQL.

**How it showed.** `JOIN orders o ON o.id = s.ref::int WHERE nullif(s.day, '')::date > ..` gave 22P02 for a row that the `WHERE` drops.

**Cause.** A condition that can fail stayed above the joins, while a key that can fail was computed below them.

**Fix.** Such a condition now runs at the scan ([2683](../2683-conditions-that-can-fail-run-at-the-scan.md)). The same change keeps an overflow from telling a view's reader of a hidden row.

**Test.** `tests/early_filters.rs`.

**Cost.** See 2683.
