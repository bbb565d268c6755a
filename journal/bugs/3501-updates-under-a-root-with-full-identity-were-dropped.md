# Updates under a root with a full identity were dropped

**Found by** an independent test of connectors.

**How it showed.** The root had `REPLICA IDENTITY FULL`, which does not reach the partitions. No update arrived, and a row that was inserted and deleted in one round stayed.

**Cause.** An update without an old tuple took its new row for the old one, so no column seemed to have changed.

**Fix.** As for bug 3500. The test's guess was that the tag of the old tuple, K or O, should be read. But pgoutput takes that from the root as well, so it is O for a key tuple.

**Test.** `subscriptions::identities::a_change_is_read_by_the_identity_of_its_partition`.
