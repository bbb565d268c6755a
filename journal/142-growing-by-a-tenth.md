# A rebalance that moved everything

**Problem.** The first benchmark that grew 400 nodes to 445 found twice as many new copies as there had been copies, and was not done after
90 s. A fresh map has exactly four shards a node, and fewer than four caused a split of all shards, which rewrites all data.

| at 6.9 GB and 6,000 queries an hour, on a busy machine | the rebalance | median wait of a short query, before and during it |
|---|---|---|
| split below four shards a node | not done in 90 s | 0.3 s, 1.2 to 1.6 s |
| **three will do while nodes stay even** (4d151d9) | 9.4% of the copies in 10 s | 0.3 s, 0.3 s |

[101](101-splits.md) has the rule as it now stands.
