# Checking answers while 200 transactions commit each second

## The problem
The mix knows what a query may have seen, because its loads come one at a time: a snapshot is a count of loads, and the judge tries each count. The live workload has a hundred writers.
Clients cannot know in which order concurrent commits took effect. At 200 a second, a query that takes 100 ms overlaps twenty of them, which makes up to a million sets that it may have seen.

## Options
Only the last was built. The others fell on paper.

| | Why not |
|---|---|
| Commit one at a time | It would measure the driver's queue, and no commits could share a round of Raft. |
| Try the prefixes in the order of acknowledgement | That is not the order of commits, so a mismatch proves nothing. Every wrong answer would be "undecided". |
| Try the subsets of the transactions that touch the query's key | The most popular product is on 6% of the lines, so in five transactions of six. The hot keys and the analysts' queries, where a cache would cheat, could never be checked. |
| Put a witness into the query | It becomes another shape, so a remembered plan is not what gets checked. |
| **Ask the snapshot** | Chosen. |

A sampled query runs unchanged in a transaction. Two more statements follow in the same snapshot. The first lists the recent transactions that it holds, by their first orders.
The second adds up what each of a transaction's seven statements changes. The list is not trusted:

1. It must have all that was acknowledged before the query was sent, and nothing whose COMMIT was not sent by its answer.
2. Sorted by size, the snapshots must each contain the one before.
3. DuckDB is taken through them in that order, and must give the same totals and the same answer in each.

The price is that sampled queries run inside BEGIN, and the others do not. So one shape in ten also checks itself outside any transaction: it asks for an acknowledged order, most often a very new one, and must get one row.

## Transactions that commute
Ten minutes have 840,000 statements, too many to replay one by one. So transactions only insert, add to an amount, set a constant and delete, and the oracle applies all those between two snapshots as one batch.
Rows that are only milliseconds old should be updated and deleted too, since that is where an engine that keeps small commits out of files will go wrong. Each transaction therefore *follows* one that has been acknowledged,
and changes three of its orders. It writes that number into its own orders, so a later run on the same cluster can rebuild the oracle.

Conflicts come from the buyers' loyalty points. With a Zipf law over those accounts, one row would be in about every sixth transaction, and under snapshot isolation 1,000 a second would need
transactions of 6 ms. That would measure one row. So they have the skew of Larkspur's buyers, without the reseller.

A loaded order is a kilobyte, most of it one event repeated twelve times. New orders leave that out. Otherwise "bytes moved for each byte of text" would mostly measure how well the repeat compresses.

## Does it notice?
`tests/benchmarks.rs` puts a proxy that rewrites statements between the driver and a real node.

| Planted | Reported |
|---|---|
| A reader's transaction never ends, so it keeps its first snapshot | stale |
| COMMIT becomes ROLLBACK | stale |
| The returns are committed only when the connection begins its next transaction | partial |
| The DELETE deletes nothing | partial |
| LEFT JOIN becomes JOIN | other rows |

## Does it cry wolf, and is it the limit?
Shardline could not yet reach the rates, so two other servers stood in. Both shared four cores of a busy machine with the driver. Single runs.

| Server | Asked for, a second | Slowest 1% | Driver | Checked |
|---|---|---|---|---|
| One that answers at once with nothing | 1,000 joins, 200 transactions | 7 and 13 ms | 0.3 cores | |
| | 1,000 transactions | 11 ms | 0.6 cores | |
| | 10,000 joins, 1,000 transactions | 10 and 20 ms | 1.0 cores | |
| PostgreSQL 15 with indexes, 0.1 GB, no syncs | 300 joins, 200 transactions, 20 s | 15 and 23 ms | 0.25 cores | 212 answers, none wrong |
| | 1,000 transactions from 8 writers, 60 s | 269 ms, with 4% retried | 0.6 cores | 206 snapshots, none wrong, in about half a minute |

Every rate was reached. One run went wrong: PostgreSQL had no indexes by mistake, and its 600 busy processes starved the driver, which took requests up 25 s late.
That time counts in the waits, so it cannot flatter, and each report prints it.
