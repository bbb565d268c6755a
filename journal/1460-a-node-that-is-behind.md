# A node that returns is read only once it has caught up

**Problem.** A node that was down during 280 seconds of small writes owned its shards again at once. Each scan then fetched and synced the missing files one by one, and went from 0.9 to 222 seconds.
Other replicas had every file.

| Option | Why not, or why |
|---|---|
| Keep the node from serving until repair is done | It covers only restarts, not a pause, a cut link or a full disk. The node's clients and its vote would wait too. |
| Record in the catalog that a replica is incomplete, and choose owners shard by shard | The finest choice. But every commit that misses a replica would change the shard map, which all nodes follow. |
| Let the scan fail when it lacks files | It costs each statement an attempt, and fails where the other replicas are down and only a stand-in has the files. |
| **The node says that it is behind, and the leader lists it among the slow ones** | One more piece of evidence. It is advice, so a node that is needed is still read. |

The node counts the files that its complete replicas lack, at most once a second, from an index that repair already keeps. Lost files do not count, or all three replicas would be behind for good.
Up to 16 files or 16 MiB are left to the scan: avoiding a node gives its shards to others, and one late copy is usual under load.

A starting node reports before it says that it serves. After a pause it cannot, since it learns what it missed only once the leader has found it alive. So the leader presumes for three seconds that a node is behind if it was down for ten.

**Test.** `absences::a_node_that_returns_is_read_only_once_it_has_caught_up`.
