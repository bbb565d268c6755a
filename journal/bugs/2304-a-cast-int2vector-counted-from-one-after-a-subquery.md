# A cast int2vector counted from one after a subquery

**Found by** a review of the known issues.

**How it showed.** `k[1]` of `indkey::int2[] AS k` was the first column of the index, not the second.

**Cause.** Only the expression said that the array starts at zero, and a column has none.

**Fix.** The binder hands the bound on from column to column, as it does a collation. Our own view `key_column_usage` had relied on the bug, and for some commits gave positions from 0. It now takes a slice.

Such an array still prints without `[0:1]=`, equals one that starts at one, and starts at one once it is stored. That needs the bound in the array's bytes, which is a new stored format, and was not built.

**Test.** `catalog_details.slt`. `known_oddities.rs` has the printing.

**Cost.** None.
