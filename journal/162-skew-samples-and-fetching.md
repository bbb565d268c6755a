# Hot keys, samples, fetching, and how wide a shuffle is

## Hot keys
**Problem.** With a key that holds 30% of the rows, one of 16 nodes received 138,000 of 400,000. The options were reasoned about.

| Option | Why not, or why |
|---|---|
| Two joins and a union, one for the hot keys | It needs no new operator, but reads both sides twice. |
| Each sender finds its own hot keys as it goes | The partners' senders must then hear of them in mid-stream. |
| **The plan lists hashes: on one side they stay, on the other they go to all** | Chosen. The busiest node receives 25,500. |

Hashes serve for every type and for keys of several columns, and a collision is harmless, since both sides have the same list.
They come from statistics, from held results, or, for a key that is computed or filtered, from a sample. The join's result is
partitioned by nothing, and the validator refuses a one-phase GROUP BY above it. That has a price: with a GROUP BY on the key,
this query moves 1.1 MB instead of 0.83, because the planner does not know that all other keys are still in place.

NULLs that stay needed nothing new. They are what an outer join's padding already was: NULLs that are not where they hash to.

## Samples
A large scan runs on one shard of each of four nodes, beside the stage's holds if there are any, and in a stage of its own only
before a very dear exchange. An estimate stands unless the sample differs by a factor of two. The first version took evenly
spaced shards, which all had the same owner.

## Fetching
A node's keys go out stamped with its id, and the matches come back to it. The stamp is a key of the last join, so to the validator
it is one more partitioning. We expected it to matter most at 400 nodes, and by the planner's prices for Larkspur at 69 GB it does
not: only query 22 uses it. Two exchanges among all pairs cost 64 MB before any row, and a node's 150,000 orders need a large part
of any dimension. It pays where the asking rows are wide (TPC-H 9, 2.1 times).

## How wide a shuffle is
On 400 nodes with links of 25 Mbit/s, query 08 sent 272 MB to only 64 receivers, to save on pairs, and took 2.8 s. The busiest
node's bytes counted 2.5 times. Beyond 512 KB they now also count as those of a quarter of the nodes, and that shuffle goes to more
than 200. This trades bytes for waiting, and has not yet been measured at that size.

## The first failure, at full shape
400 nodes of 128 MiB. A filter is expected to keep 35 rows, and keeps 1.8 million, about 190 MB in memory. Bytes on loopback.

| | bytes | wait | peak memory of a node |
|---|---|---|---|
| true estimate | 56.3 MB | 0.9 s | 24 MiB |
| wrong estimate | 56.2 MB | 0.9 s | 24 MiB |
| wrong estimate, `adaptive = off` | 9,877 MB when we cancelled it, of about 36,000 | over 6 s | 54 MiB |

## Planning time
| 20 tables, ms on a busy machine | chain | star | clique |
|---|---|---|---|
| with the new techniques | 39 | 44 | 170 |
| half the pairs for twice the tables, and at most four keys tried alone | 17 | 20 | 31 |

When a stage finds what was expected, the next search keeps the join order and chooses only the exchanges again. A chain of 40
tables never finished planning: a side that reduces another appears twice, and the plan was walked as a tree.

## What the fuzzer found
- A column in two keys, one with `=` and one with IS NOT DISTINCT FROM, let its NULLs stay. No plan was legal, and the planner panicked.
- The planner knew that a fetching join makes its keys equal, and the validator did not, so it refused a right plan.

Its tables were too small for most techniques to pay, hence `shardline.size_scale`.

One query in 30,000 gave no answer in time, and still does, with every technique off too. A correlated `EXISTS` joins three copies of
a table on a key that most of its rows share. PostgreSQL filters each copy by the outer row first; we unnest it, and join the copies
first. The outer keys are passed only into aggregations, not into a subquery's joins.
