# A drain gave up the last copy on a node that was down

**How it showed.** By reading [entry 556](556-a-drain-gave-up-an-unlisted-copy.md). A draining node that was paused or restarting was not asked for its files. Its replica was dropped even if it had the last sound copy of a file that the catalog had written off.

**Cause.** A drain may give up a file that no node holds, and that rested on an answer which such a node never gave.

**Fix.** A release says which of the leaving replicas were not asked. The nodes that stay keep those while any segment of the shard has no holder.

**Test.** `tests::copies::a_drain_keeps_what_may_be_the_last_copy_while_its_node_is_down`, in `shards`.

**Cost.** While a table has lost data, the drain of a dead node that had a replica of that shard waits until the node is back or the table is dropped. The `wire` format changed.
