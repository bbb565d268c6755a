# A colocated join, one shard at a time

**Problem.** With the rows of 69 GB, the join of orders and lines was the largest operator of the mix: 5.1 of query 01's 11.5 core-seconds, or 33 ns a row. It is in seven of the 22 queries.
A node built one table for all of its shards. Their keys interleave, so the lines of one shard touch every eighth entry, and the whole table passes through the cache once for each shard.
[Replica groups](1540-replica-groups.md) make that table three times as large, about 13 MB.

**Choice.** If both inputs are scans, with filters and maps, and the join's keys include both tables' distribution keys, the executor runs the join once for each shard (`executor/src/partition_wise.rs`).
A table then has 37,000 rows, which fit the second-level cache. Its runtime filter is sharper too, and a join that would have spilled may not have to. Small shards share a turn.

The executor proves this from the tables' definitions. The plan's word "colocated" would not do: on one node every join is colocated, whatever its keys. A mark join is left out, since one NULL anywhere changes all of its rows.

| the join's own core-seconds, on 200 nodes | one table, in two builds | a table for each shard |
|---|---|---|
| query 01 | 5.15 and 5.37 | 2.83 |
| query 09 | 1.71 and 1.82 | 1.11 |
| query 14 | 3.17 and 3.54 | 2.61 |
| query 15 | 1.50 and 1.40 | 1.19 |
| query 04, which is selective | 0.28 and 0.28 | 0.25 |

Each is a median of three on a busy machine. The last build also has other work on the operators, and the scans' times stayed within the noise. Query 20's page faults fell from 3,000 a node to 600.

**Not built.** The turns are sized by the table's rows, and not by those that its filter keeps, so a selective join starts more turns than it needs. A join with an exchange or another join below it still has one table.
A merge join would need no table where both sides happen to be in order.
