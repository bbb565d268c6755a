# Join tables for a cold cache

**Problem.** Where hundreds of nodes share 32 cores, a worker loses its core every few milliseconds, and its cache with it. Query 03 joins orders with 260,000 customers.
Each row read an index of 1 MB, and then two columns of 1 MB each, at random.

All figures are shares of the samples of one query, for Larkspur at 8 GB on 100 nodes of 128 MiB, on a busy Xeon with 2 MB of second-level cache for each core. They are single runs.

| change | before | after | |
|---|---|---|---|
| Keys that are dense and ascend have no index, since a code is its row. A broadcast arrives sorted | query 03: 4.6% to find, and 4.6% to make the index | under 4% together | kept |
| A column of 32 bits with a small range is packed into one or two bytes, when rows from all over it are first picked | query 03: 10.4% to pick | 7.1% to pick, 2.4% to pack, and 1.6% for other columns | kept |
| A bitmap of 1 MB is read from end to end before each batch probes it | query 16: 8.3% | 15.7% | dropped |
| A join copies its keys for a scan only if the scan can use so many | query 01: 1.0% | none | kept |

The shares after the changes are of a total that was about a third smaller, in runs whose totals vary by a fifth. So packing gains a little here, where a node has 200,000 orders, fewer than the table has rows.
Its price is paid once for each row of the table, and its gain for each row that probes.

**Wrong guess.** A prototype had gained 24% of query 16 from reading the bitmap first, on an EPYC with 400 nodes. Here it doubled the cost of the probe.
The likely reason is that a gather's misses already overlap, and that this processor's shared cache is large enough to keep the bitmap. It may still pay on the other machine, but it would need a rule that tells the two apart.

**What is next in such queries.** Each receiver of a broadcast decodes a frame, copies it into batches, and copies those into a table: 15% of query 03.
A broadcast that is held for two joins loses its dictionaries, so each node hashes its texts again for each join: 5% of queries 03, 14 and 15 together.
