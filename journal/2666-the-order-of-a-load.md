# A load keeps its order

## The problem

Larkspur's orders are sent in the order of their key, and were not stored so. A join that merges needs that order. There were three causes.

1. The exchange sorts each frame by whichever column makes it smallest.
2. A merge joined segments in the order in which their COPYs began, which for parallel loads is any.
3. Merges began while the loads ran, and joined ranges that were not neighbours. Those rows were also written again several times.

## The options

| | For | Against |
|---|---|---|
| Sort every segment by its key | Any load gets the order | Where the key is not correlated with time, every row group spans all dates, and nothing is pruned |
| Sort each row group | The pruning stays | The writer must hold rows uncompressed, about four times the memory. A shard of several groups is still not in order |
| **Keep the order that the client sent** | No sort at all, and the pruning stays | Rows that come in no order stay so |

Only the last was built. A client's rows are not sorted on the wire. A merge waits while a parallel load writes its table. It reads its segments in the order of their keys if their recorded ranges do not overlap, and each has 64 rows, so that chance cannot reorder small inserts.

No order is recorded, since no reader trusts one. A node with several threads still routes neighbouring batches side by side, so its order is only approximate, and a join must check the keys that it reads.

## Larger row groups for wide texts: built, and taken out

A row group ended at 4 MiB decoded, which is 4,992 orders. That limit stands for two things: the writer holds compressed pages, and a reader one page of each column. With up to 32 columns neither grows with wide texts. So we let such a group reach 8 MiB, while its pages were under 3 MiB. That broke the test which holds every row group to a small decoded size, however well it compresses. We had no measurement of a gain for queries to set against that bound, so the limit stays. The code is in the history, before the commit "Keep the limit of a row group".
