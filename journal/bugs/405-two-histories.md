# Two histories with the same numbers

**How it showed.** All voters returned on old disks. A node that remembered the lost versions mixed them with the new ones, and rows that were confirmed later were left out.

**Cause.** A version was only a number.

**Fix.** Each run of a leader is an epoch, with a digest of the epochs before it, kept for good. Requests carry the latest version and digest that their node has seen, and so do pins and stages. A node whose history the leader lacks ends, and `catalog/memo` makes it end at the next start too, before any sweep. A voter compares histories with each new leader, and never truncates what it has applied. A version that a node has only heard of no longer holds up its feed.

**Test.** `simulation`: `a_node_that_meets_another_history_stops_and_the_others_go_on`, `a_voter_with_another_history_stops_and_keeps_its_log`.

**Cost.** About 12 bytes for each request and stage, 10 for each log entry, and a row for each election. One more call to the leader for a stage that spans a change of epochs. One small unsynced write a second while the catalog changes. The wire and catalog formats changed.

**Failed at first.** An idle node with the longer history never called the leader, and so ran on. Neighbours in the ring now compare digests.
