# AND guarded nothing in the ON of an outer join

**Found by** an independent test of the fixes to SQL.

**How it showed.** `LEFT JOIN u ON t.id = u.id AND t.n <> 0 AND t.a < f(t.n)` gave 22012.

**Cause.** The condition was split before its parts were guarded.

**Fix.** The plain parts that read only one side guard that side's subqueries and calls.

**Test.** `function_calls.slt`.

**Cost.** Those parts are computed once more.
