# A TRUNCATE of all partitions was still missed

**How it showed.** Old rows stayed if it was in a savepoint, or came with an `UPDATE`, `SET DEFAULT`, `SET NOT NULL`, `VACUUM FULL` or an older writer.

**Found by** an independent test of fixes.

**Cause.** A new row with a lower xid, or a dead first slot, passed for a row from before. A touched column passed for a rewrite. And all partitions had to have one xid.

**Fix.** A new file without a count of its rows settles it, since `CLUSTER` and `VACUUM FULL` count theirs. A rewrite is told by its new table of large values.
A `VACUUM FULL` of all partitions that found nothing is a `TRUNCATE` if the source is empty and we are not.

Still open: partitions that are refilled and counted before the next look. Only rows older than the last look would prove a copy, and the baseline does not hold that look's xid.

**Test.** `what_comes_with_a_truncate_of_all_partitions_does_not_hide_it`.

**Cost.** `SET TABLESPACE` of all partitions stops it if one was never analyzed, since the catalog shows the same. No format changed.
