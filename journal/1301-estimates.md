# Estimates that were far off for a reason

Each row was found by comparing expected and actual rows in EXPLAIN ANALYZE, on TPC-DS at scale factor 2 or on small queries made after outside reports.

| Case | Error | Cause | Now |
|---|---|---|---|
| A fact and one year of its calendar | 40 times too low | The calendar has 200 years and the fact five. The year was taken for a random 200th of the keys. | The sample shows that the year's keys lie in a row. Keys are likelier to match by the share of that stretch that is within the fact's range, over the share of all keys that is. |
| The same with one month, or an OR of years | the same | The sample of 1,000 rows has no row, or too few, to show a stretch. | The eight rows that are nearest to passing stand in. They count for another column only if they are close in it too. |
| Groups over several aliases of a table | any | Columns of equally large tables were taken for one table's, whose rows bound their combinations. | Each reading of a table or of a shared result has an id. |
| `x = 1 OR x = 2` | the distinct count stayed | Only IN was understood. | Lists are found under OR and AND. |
| Groups by a brand, its class and its category | 9 to 15 times too high (q47, q55, q89) | Their counts were multiplied, and bounded by the whole table. | Each further text of one table counts by a root, and the bound is the table's rows that are left. q47 is still 5 times too high. |
| `LEFT JOIN .. WHERE r.x IS NULL` | 90 times too low (q78) | The condition saw the column's NULLs before the join. | It sees the padding too. |
| A side that was reduced and then held | too low | Its rows were scaled back up for the join, and its distinct keys were not. So the join dropped them twice. Found by reading. | Both are scaled. |

Ranges only ever raise an estimate. One key of -1 or 99991231 stretches a range, and lowering by that would be the more dangerous error.
The rival for calendars was to assume that every filtered key of a dimension occurs in the fact. It was not built: returns have a tenth of the customers, and a filter by region does not choose those.

## What they gain

Bytes between eight nodes, against the build before. The changes of [1302](1302-cpu-in-the-costs.md) are in both columns, so no row shows one change alone.
The last two rows of the table above came later, and were not measured on TPC-DS.

| | Calendars, aliases, lists | And ORs of years, texts, and the guards of 1302 |
|---|---|---|
| All 99 queries, sum | 148 to 113 MB | 82 MB |
| Geometric mean | 1.01 | 0.95 |
| Best | q51, 2.6 MB to 9 KB; q79, 0.13 | the same; q04, 0.28 |
| Worst | q47, 4.6 | q35, 3.9; q12, 2.2; q72, 2.0 |

The wrong guess was that truer estimates could only help. With every fact believed to be 40 times too small, groups were gathered on one node, which moves the fewest bytes. Now they are spread, and some move twice.
And q15, q35 and q45 now look costly enough for a trial with a threshold, which finds too few rows or is given up.
