# Merges in colocated joins

**Problem.** A shard of a cluster of 100 nodes has every 400th order id. That is too sparse for an array or for ranks ([1722](1722-a-join-by-ranks.md)), so each colocated join made a hash table and a Bloom filter for each shard.
In query 01 on 100 nodes, making and probing them took 17% of all samples: 7.3 to find, 3.8 to link, 2.0 for the filter, and the rest for codes and for clearing memory.

**Options.**

| | |
|---|---|
| A merge join as an operator of its own, chosen by the planner from each segment's recorded order | It would repeat every kind of join, the residual conditions and the spilling. One small unordered segment, or an inlined row, would rule it out |
| **One more kind of index in the hash join, chosen from the rows themselves** | Chosen. Nothing is trusted or recorded, and all else in the join stays as it is |
| The same, with a binary search for probe rows that jump about | A sorted dimension that is probed at random would pay up to 19 dependent loads for each row |

**How it works.** The join checks the order of its build keys, which stops at the first batch if they have none. Up to 32 sorted runs are merged, since each segment and each shard is a run. The index is then the sorted codes.
Sixteen probe keys at a time are searched for in a window of 32 codes that two registers hold (`vectors::merge`). A key outside the window and the next takes a binary search.
Once such searches have cost what a hash table would, that table is made after all. Its memory is reserved from the start. A processor without AVX-512 makes it at once, as before.

Keys that ascend and are dense enough for ranks now need no second pass and no array, since a rank is then a row.

**Result.** Larkspur at 8 GB on 100 nodes of 128 MiB, with `orders` and `line_items` in the order of `order_id`. In query 01 the merge has 4.3% of the samples, and making its codes 1.6%.
The machine was too busy to tell a tenth of CPU time from noise, so these are shares of a profile, from single runs.

**What it does not help.** Rows that lie in no order within their segments, as earlier builds loaded them, and shards of more than 524,288 rows, whose hash table could not be made without a pause.
