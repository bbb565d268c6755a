# An index's columns were counted from one

**Found by** an independent test of the catalog.

**How it showed.** `(indkey::int2[])[0]` was NULL, and slices, bounds and positions of `indkey` were off by one.

**Cause.** Only plain subscripts knew that an `int2vector` starts at zero.

**Fix.** `starts_at_zero` sees through casts, and serves subscripts, slices, bounds and positions. Arrays carry no lower bound, so one that was cast in a subquery still starts at one.

**Test.** `catalog_details.slt`.
