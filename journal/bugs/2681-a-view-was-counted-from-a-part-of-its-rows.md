# A system view was counted from a part of its rows

**Found by** an independent test, which compared one count over `shardline.history` with the sum of ten narrower ones.

**How it showed.** 779 of 5,000, with no error. `shardline.queries` and `shardline.transactions` were cut in the same way, and `profile` became NULL once the room was used up.

**Cause.** Each node got an equal part of 2 MiB, and sent what fitted. Nothing said that more was left.

**Fix.** `system/src/listing.rs`. A node sends its best rows that fit, and the rank and size of the first that it left out. A node whose next row is still needed is asked again with the room that others did not use.
If no room is left, the statement fails with 54000. So that this is rare, nodes now also apply the `WHERE` of `shardline.queries` and an `ORDER BY .. LIMIT`, also below a write, and the room grows with the node's pool.

| Other option | Why not |
|---|---|
| Only fail when a node's part is full | On 400 nodes a part is five rows. The console and "the latest statement" would always fail. |
| Filter on the coordinator, with no new message | 400 busy nodes would send 100 MB for each look at the running statements. |
| A real scan, with one split for each node | No limit at all, but a stage needs the catalog and every node, and these views are for a cluster in trouble. |

**Left as it is.** A node that is down or silent is left out, as the documents say. Below cluster version 6 the old questions are asked, whose answers can be cut.

**Test.** `activity::a_reading_of_the_history_is_whole_or_fails`, and random readings in `listing.rs`.

**Cost.** A reading with an order goes through all of a node's history, of up to 32 MiB, where it used to stop at the newest files.
