# A shared join repeated rows when one reader joined a table twice

**Found by** an independent test of joins.

**How it showed.** Two subqueries over one star gave sums up to twice too high.

**Cause.** `share_stars` put every spoke into the shared result that had a twin in each reader. Two equal spokes found the same twin, so a reader replaced one join by two.

**Fix.** `Star::common_spokes` pairs spokes one to one. The second join stays with its reader.

**Test.** `rewrites::a_table_that_one_star_joins_twice_is_shared_once`.

The other rewrites that compare inputs were read for the same mistake. A rollup demands distinct leaves and is checked in reverse, and an as-of lookup removes neither of its two scans.
