# What the tests of moves and repairs stand for

A test holds a node at a step with a *gate*: a file in a directory that `SHARDLINE_GATES` names. A failpoint library would need a second
build with its feature on, and a way to reach into another process; the gate is twenty lines, and the tests run the binary that users get.
For the same reason a failed fsync is a preloaded library, which also reaches the catalog's own files.

Names are the start of a test's name. `moves` and `repair` run on real processes; the others are crates.

| Rule or bug | Tests |
|---|---|
| pinot 17179, druid 18764: missing segments give a partial answer | `repair::a_segment_that_is_missing_everywhere`, `shards::a_lost_or_damaged_file` |
| pinot 19173: unlike partitions are joined | `moves::queries_and_loads_that_are_held`, which ends by joining with keys hashed afresh |
| StarRocks 29530: away and back, and a late delete | `moves::shards_that_leave_a_paused_node`, `catalog::a_shard_that_comes_back` |
| StarRocks 5160: a load in flight misses the new copy | `moves::queries_and_loads_that_are_held`, `catalog::a_copy_is_complete_only`, `shards::a_write_that_one_move_overtook` |
| StarRocks 5313: a new copy lacks older snapshots | the readers of `moves::queries_and_loads_that_are_held`, `catalog::a_shard_splits_only`, `catalog::every_replica_shows` |
| A load commits files that no owner holds | `catalog::a_load_that_a_move_overtook`, `shards::a_write_whose_shard_moved`, `shards::files_go_once` |
| A copy is dropped only with three other holders | `catalog::a_copy_is_dropped_only`, `catalog::a_lost_node_keeps_its_copies` |
| "Nothing heard" is not "unchanged" | `catalog::every_replica_shows` |
| A wiped node founds a new cluster | `repair::a_node_with_an_empty_disk`, `launcher::a_first_node_with_an_empty_disk` |
| An old disk | `repair::a_node_on_an_old_copy`, `repair::a_node_that_lost_the_files_of_a_write` |
| Keep 4 to 8 shards a node; move little | `placement::a_cluster_that_grows_to_64`, `moves::growing_fetches_little`, `shards::all_holders_cut` |
| One power cut takes all three copies | `moves::destroying_a_whole_domain` |
| The mover dies | `moves::a_split_and_a_move_end_although`, `moves::a_split_ends_although` |
| A rebalance fails nothing | `moves::added_nodes`, `moves::a_drained_node_leaves`, `catalog::a_drain_ends_only` |
| Damage, a failed fsync, a failed disk | `repair::the_scrub_repairs`, `repair::a_failed_fsync`, `repair::a_node_whose_disk_fails` |

## Bugs found

| Bug | Found by |
|---|---|
| A query failed with 58030 when its node could not store a file that it had fetched, although other copies had it. | the fsync test |
| A COPY sent just after a node had died failed with 58000, since its rows could not be sent again. | the old-disk test |
| 21% uneven at 31 nodes, and too much copied at 62 (journal 101). | the growth test |
| A write that one move had overtaken was acknowledged on two copies, perhaps of one domain, with the third within reach. | reading |
| A node that lost a write's files before its commit was listed as their holder until the next scrub, a day later. | reading |
| A split while a node was down replaced a segment that had three holders by pieces that had two. It now waits. | reading the compactor, which takes care of this |
| The catalog believed a writer about which shard a segment's rows belong to. | a planted bug |

## Planted bugs

Ignoring fsync's error fails the fsync test. Listing a segment that straddles a cut under one child failed *no* test at first: a batch's
orders and items went to the same wrong shard, and still met. The tests now also join with keys hashed afresh, and found 9,384 of 9,500 rows.
