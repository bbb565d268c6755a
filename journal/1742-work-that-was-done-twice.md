# Work that was done twice, or too late

## The problem

We read the plans of the TPC-DS queries that were furthest behind DuckDB, and of random joins, for causes that are not peculiar to one query.

## What each change gains

Eight nodes of one thread, on a very busy machine. TPC-DS is at scale factor 3, with the lesser of two runs, and a difference in CPU under a third says little there.
The Larkspur rows are at 1.4 GB, as the ranges of three alternating runs. Each query is changed by its row alone.

| Change | Query | Core-seconds | MB |
|---|---|---|---|
| A shared result is held by a key that its readers use | TPC-DS 67 | 6.5 to 4.1 | 22.4 to 9.1 |
| The same through a union | 4, 11, 74 | 0.8 to 0.9 times | 0.91 times |
| Stars are shared although one dimension's filters differ | 88 | 0.66 to 0.18 | |
| The same | 90 | one scan for two, and no gain that showed | |
| Runtime filters pass unions and renamed columns | 5 | 0.52 to 0.35 | |
| A dimension's maximum waits until after the join | line items by product, with `max(p.name)` | 0.71-0.81 to 0.19-0.22 | 2.27 to 1.30 |
| The same | orders by country, with `max(c.name)` | 0.23-0.27 to 0.18-0.21 | 2.59 to 1.92 |
| No grouping beyond the cache before a last join that adds a label | line items by colour, broadcast | 0.145-0.152 to 0.119-0.140 | |
| Held groups are not grouped again in place | 74 | one operator of 0.19 less | |

Larkspur's 22 queries move the same bytes as before, as a geometric mean. Only query 19 has other exchanges, with two shuffles fewer.

## Choices

**Shared results.** Planning the readers once for each partitioning would be exact, and would multiply the search. Instead a partitioning that some reader can use is worth a quarter of a shuffle.

**Stars.** [1322](1322-rewrites-for-reports.md) declined query 90, because the table might be in the order of the key whose ranges differ. The shared part now has a semi join with the OR of the readers' filters,
so it skips what lies outside all ranges. If the table is in that order and the ranges are far apart, it can still read more than separate scans would.

**Equal aggregated subqueries** (queries 44 and 65) were left alone. Sharing would save about half there. But no keys are passed into a shared result, so a correlated subquery that is written twice would be computed for all keys instead of a few.

**Maximums.** One call on another table had kept the whole aggregation above the join. Deciding for each set of relations which calls go early would be best, but the plans of a set must have the same columns.
So it is decided once. The price is that the argument stays a grouping key, even after its table has been joined.

## What failed

Texts with few values now travel as codes, so we priced them near numbers, and misses of the cache twice as high (deb1bcf9). That was truer, and Larkspur's query 3 took 0.42 core-seconds instead of 0.19.
It tipped into a broadcast, whose received rows are priced far too low: one error had hidden the other. The higher price of a miss alone left that plan as it was. Both were removed for the narrow rule on labels above.
