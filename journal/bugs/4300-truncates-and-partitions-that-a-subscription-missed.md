# A subscription missed a TRUNCATE of all partitions, and a partition that came and went

**How it showed.** After `TRUNCATE t1, t2` under a published root, or a partition that was made, filled and dropped between two looks, we kept rows that the source lacked.

**Found by** an independent test of the fixes to subscriptions.

**Cause.** In the catalog, the first is just like a `TRUNCATE` of the root, which is sent. The second was checked only if the last look had already seen the writing transaction.

**Fix.** A `TRUNCATE` that only the catalog or only the stream has shown is noted in the baseline until the other shows it too. Later transactions are held back meanwhile. If the stream passes the end of the log of that moment without it, the subscription stops, unless older rows show that the files were only copied. So the usual `TRUNCATE` of a root reads no row of the source. Two between the same two looks count as one. We first passed over partitions with a count of 0 rows, as after `VACUUM FULL`, and so missed a reload that left one empty and ended with `ANALYZE`. Now all must have their files from one transaction.

Partitions that were written to are remembered until a look has seen their transaction.

**Test.** `a_truncate_that_names_every_partition_is_noticed`, `new_files_for_the_only_partition_are_no_truncate` and `a_partition_that_comes_and_goes_while_it_streams_is_noticed`.

**Cost.** The baseline, which is new in 0.10, has one more field.
