# The latest row of each key

**Problem.** `row_number() = 1` was expected to keep 5,000 rows of a million, and kept 900,000. With 30 text columns, the shuffle took 3.3 s and the window 3.9 s, since every column passed through both.

**Changes**

1. The estimate is the number of partitions, times the rows kept of each. It is now 918,000.
2. One row of each partition is found by hashing. If memory is refused, the leaders so far are sorted with the rest of the input.
3. For one table, only the keys and the rows' ids are shuffled. The chosen ids go back to their nodes, where a second scan is joined to them. Holding the wide rows instead would have flattened every dictionary. The search keeps both plans, so a write that must shuffle the rows anyway can take the plain one.

**Figures.** A million rows on three nodes of one thread. Before and DuckDB: the best of two runs. After: three runs, taken later and not alternately.

| CPU, s | before | after | DuckDB | MB moved: before | after |
|---|---|---|---|---|---|
| one column | 0.41 | 0.38-0.41 | 0.19 | 11.8 | 11.8 |
| 30 columns | 7.81 | 1.11-1.56 | 0.98 | 61 | not measured on three nodes; 8.6 on two |
| then a selective join | 0.96 | 0.50-0.55 | 0.38 | 34 | as above |

**Wrong guess.** Hashing was expected to be far faster than sorting. With one column, the operator went only from 194 to 166 ms, and the query is still at twice DuckDB's CPU. Nearly all of the gain is from the third change.

**What failed.** At first the third change applied only where rows had to move. On an overloaded machine a query left out two slow nodes of three, and ran the plain plan on the last: it spilled 470 MB and took 9 s of CPU.
The plan is now offered there too, and wins if the plain one is expected to spill. That case was not measured again.
