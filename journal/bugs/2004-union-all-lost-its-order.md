# UNION ALL lost the order of its sides

**Found by** an independent test of arrays.

**How it showed.** `ARRAY(SELECT unnest(tags) UNION ALL SELECT 'end')` put the last element first.

**Cause.** The order was carried only if a side had an ORDER BY.

**Fix.** Every UNION ALL carries the number of its input and all keys of that input. The planner drops them unless a value depends on them. A LIMIT right above it prefers earlier sides, which `.. UNION ALL SELECT 'default' LIMIT 1` needs, if the later ones are cheap (see 2024).

**Test.** `union_order.slt`.
