# Runs of one key are summed without hashing

**Problem.** TPC-H 18 sums 24 million lines by their order, at 127 ns for each of 6 million groups. Each worker filled a hash table of its own, far larger than its cache, and the merge hashed every group again.
A worker gives up on its table when that hardly reduces its rows. This one reduced them to a quarter, but only because an order's lines are neighbours.

**Choice.** A table now counts as futile if it has nearly as many groups as its rows had *runs* of equal integer keys. Rows that bypass a table are summed by runs, which takes a comparison with the neighbour and no lookup.
That holds for a worker's own table, and for a partial aggregation that is out of room. The second may then send up to a ninth more rows, as it already did for keys without runs.

Batches whose groups are found in an array still count row by row. The array is cheaper than passing runs on, and its groups can be merged by ranges ([1723](1723-dense-groups-stay-dense.md)).

An aggregation for each shard would need no merge at all. But one node has four shards, so 32 workers would still share each.

**Result.** Not measured by itself. Query 18 took about 1,500 ms of CPU before and after, in runs that differed in their threads and their load, so **no gain has been shown**.
