# Proposing derived tables

## The problem

Which literals of a shape vary shows only across statements, and on 400 nodes no coordinator sees the same shape twice in a minute.

## Demands

A coordinator reports each aggregation as the definition that would answer exactly that, literals and all. The leader compares the latest few. A part that is the same in all may be stored, and
the largest such parts of any other expression become keys. One rule so covers `day >= ?`, `extract(year FROM day) = ?` and `sum(x) FILTER (WHERE day > ?)`.

A filter that has not varied yet becomes a key too, if the rollup stays small. "Small" first meant one shard's worth. A test then got no table at all: `md5(id) > '1'` had become a key with 400,000 values,
which saves nothing. Now it must also be under 2% of the largest table.

Three kinds of candidate are tried: the whole join, its facts, and its largest table. Each is priced by planning the demand with an imagined table, so what is proposed is what the planner will read.
Its bytes count against it too, by a weight that is a guess. Facts are told by two thresholds of size. With one, customers counted as a fact on small data, and every row got their names.
With the harder mix's literals at 1.6 GB, the whole join won for twelve queries, the facts for one, and one table for two.

## Where a small rollup lives

| option | |
|---|---|
| Hashed over all shards | 400 nodes wake for a few thousand rows, which is most of what a short query costs anyway. Not built |
| Replicated | No hop at all. But each of 400 coordinators fetches each new segment, to use it about once. Possible by hand |
| **Hashed by a column with one value, or a few** | Pruning finds the shard, and a point plan fetches from any replica. Storage, moves and repair needed no change |

A part has up to half a million rows. Beyond one part, distribution by a key competes with it on cost. At first size alone decided, and on 24 nodes the top customers got no proposal:
two parts would have had all customers sent to them. Distributed by customer, their rollup takes the query from 564 to 207 ms of CPU.

## Narrow sums

A sum of numerics has 38 digits, and segments store those in 16 plain bytes. Rollups came out at four times their estimates. Where the columns' ranges leave room for a hundred million rows in one group, a sum is now stored in 18 digits.

| rollup | 38 digits | 18 digits |
|---|---|---|
| 2.1 million rows by product and day | 40.9 MB | 12.2 MB |
| 214,000 rows by day, segment and country | 3.9 MB | 1.1 MB |

A sum that outgrows them fails its refresh. Readers stay exact, since they widen before they add.

## Copies

These are read off the plan that ran: a scan whose rows are shuffled, a small table that is broadcast, a search of all shards for one value. Their shape is only the table and the key, so queries
that never recur add up. Half of the exchange's share of the cost is taken as the saving. That is a guess, and no copy's gain has been measured.

## Together

On 24 nodes with 1.6 GB, each of the 22 shapes was asked 22 times with fresh literals. The adviser built 15 rollups of 53 MB, which served 16 shapes. Weighted as in the mix, a query then took
69 ms of CPU, against 258 without them. That leaves out building, upkeep, differences and the queries that never recur.

## What no proposal reaches

Top rows of a join and exports have no groups. Rollups by customer or product and day barely shrink their fact, and save only its shuffle: about half. Storing months and reading the odd days from the base tables
would shrink them about tenfold, by estimate, but every query would then wake all nodes for those days.
