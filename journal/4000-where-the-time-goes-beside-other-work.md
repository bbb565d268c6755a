# Where the time goes beside other work

## The question

On 400 nodes, short joins waited ten times as long beside a long statement or a growth as alone, and nobody had sampled what for.
On one machine all nodes share the same cores and a link without a queue, so only separate machines can say whether they wait for a core, the network or the disk,
whether a full machine sheds work, and how a cluster recovers from the cut of a fifth of its machines.
The smallest cluster that answers this is that of the earlier runs: 50 machines of 2 cores, 6 more that join, and two for the clients and DuckDB.
