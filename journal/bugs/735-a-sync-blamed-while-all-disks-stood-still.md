# A node was blamed for a sync while all disks stood still

**How it showed.** Found by reading [728](728-a-sync-that-hung-alone.md). When all disks hang for 16 seconds, a node that has a sync under way reports it. Peers that have none report no wait for one, so it stood out, although no node is to be blamed then.

**Fix.** While the probe of a node's disk is stalled too, only that is compared with its peers'.

**Test.** `health`'s `when_all_disks_stand_still_the_node_that_has_a_sync_under_way_is_not_blamed`.

**Cost.** Nothing that we know of.
