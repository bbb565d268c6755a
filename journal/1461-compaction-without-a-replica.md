# Compaction while a replica is down or full

**Problem.** Only a shard's first replica compacted, and only when all replicas were up. A table had 126,000 segments after 280 seconds without one node.
With a full replica it was worse: the rewrite was made, copied to three nodes and thrown away every two seconds, until the sound disks were full too.

Both came from one rule, that every *replica* must hold a rewrite. What it protects is the number of copies, and a stand-in's copy counts as much.

| Option | Cost |
|---|---|
| Accept a majority, as new rows do | On three nodes, old rows would go from three copies to two. |
| Rewrite anything, with a stand-in | With a failure domain down, old rows would go from three domains to two. The returning node would fetch all that it already had. |
| Rewrite only what the absent replica lacks | Right for a node that is down. A full node would never get room from a `DELETE`. |
| **That rule for a node that is down, and any rewrite that keeps its copies for one that is full** | Deleted rows in old segments wait for a node that is down, until it returns or is replaced. |

The work falls to the first replica that is up, has room and is not behind. Finding that out costs one call to the leader in each round that follows a commit. The rest between rounds grows with the cluster, so these are at most 20 calls a second.

Rewrites can still fail in other ways, as when a second disk fills during one. So a node counts the bytes that it has rewritten in vain, and after 4 MiB does only small jobs until the sweep has passed.
That bounds the waste whatever its cause.

**Tests.** `absences::what_is_written_while_a_replica_is_down_is_merged_and_older_segments_keep_their_copies`, `deleted_rows_are_dropped_while_a_replica_is_full` and `no_rewrite_is_made_that_could_not_be_committed`.
