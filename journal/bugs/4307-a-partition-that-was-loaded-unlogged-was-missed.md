# A partition that was loaded unlogged was missed

**How it showed.** A new partition, or one after a `TRUNCATE` of the root, was unlogged, filled and logged again between two looks. Its rows were missing here.

**Found by** an independent test of fixes.

**Cause.** A new partition counted only if it was still unlogged. An old one counted only if another had kept its file.

**Fix.** It stops if a partition was rewritten and another was not. The other may have a new file, if it keeps its table of large values. A new partition's rewrite shows by a file that differs from its oid.
Where all columns have a fixed width, the case after a `TRUNCATE` stays open: it looks just like the `TRUNCATE` alone.

**Test.** `a_partition_that_is_unlogged_only_for_its_load_is_noticed`.

**Cost.** With only such columns, a `VACUUM FULL` of a partition that no look has seen yet stops it too. No format changed.
