# Thousands of partitions

## The problem

A table with a partition for each day has 2,000 of them after six years. At that size `ADD COLUMN` took 10 s, `\d` over a minute, and `pg_dump` did not end.
The aim is ten times PostgreSQL's time, or 50 ms.

## Causes, and what each change gains

| Statement | Cause | Change |
|---|---|---|
| `ADD COLUMN` | Each partition's new definition was a step, and each step applied all earlier changes again | They are part of the one alteration |
| A new partition | Its bound was compared with each other one by parsing and binding both. Then all partitions were read and made again | One pass reads the literals as values, and only neighbours are bound. No other partition changes |
| Many in one transaction | Each kept two copies of the parent, with all bounds | The new definition takes the place of the last |
| A write or the default partition, where ranges have gaps | An `OR` of 2,000 ranges | Above 16 ranges, `width_bucket` searches their sorted ends |
| `\d`, `pg_dump` | The parent, with all of its bounds, was decoded for each partition in each table of the catalog | A statement keeps the last eight parents |
| `pg_dump` | It asks about each partition in a query of its own, and each of those described all relations | A node keeps the names and OIDs of the last version, and `WHERE oid = constant` describes one relation |
| `DROP` of a partition | All views were read five times | [The index of references](2942-ids-for-views.md) |

## Figures

One node, 2,000 daily ranges, in milliseconds. These are waits, on a machine with 100 to 400 runnable threads on 32 cores. PostgreSQL and the new build ran three times each, twice of them in turn.
5e4a89fa ran once, as did the rows for lists and gaps. Within a run, a short statement is the median of three to nine.

| | PostgreSQL 15 | 5e4a89fa | Now |
|---|---|---|---|
| `ADD COLUMN` | 110 to 341 | 10,554 | 210 to 308 |
| 2,000 partitions, one by one | 7,138 to 16,614 | 82,551 | 20,146 to 22,357 |
| The same, of lists | 3,812 | 222,783 | 12,274 |
| One more, beside a default | 5 to 12 | 98 | 16 to 18 |
| Drop one | 1 | 108 | 20 to 23 |
| 100 in one transaction | 62 to 240 | 217 | 194 to 817 |
| 1,000 in one transaction | 1,897 to 5,683 | 68,986 | 12,084 to 25,872 |
| Insert a row, with gaps | 0.2 | 159 | 13 |
| Count the empty default, with gaps | 0.1 | 278 | 10 |
| `\d` of the parent | 105 to 269 | 71,738 | 674 to 899 |
| `pg_dump -s` | 419 to 1,064 | over 100,000 | 7,526 to 8,459 |

In the two runs in turn, all statements met the aim but the dump, which took 8 and 19 times PostgreSQL's time. One dump under a profiler, before views had ids, took 27 s.
Before partitions had ids, 100 and 1,000 in one transaction took 228 and 9,886 ms in one run. Each now reserves its id through Raft, but the noise is too large to say what that costs.

Lists and ranges without gaps were never slow to read or write, since adjoining ranges were merged already.

## What is left

- The parent still holds all bounds. Each new partition sends them through Raft twice, and each statement on the table decodes them, which was about a fifth of a dump's profile.
  Bounds belong in the partitions alone, with an index by value.
- Each statement of a transaction applies all of its earlier changes again, so many definitions in one transaction are still quadratic.
- A key of several columns, or of an enum, an interval, a `char(n)` or an unconstrained `numeric`, tests its ranges one by one. All but the first also compare a new bound with each other.
- The kept names are limited to the size of one value, about 8,000 tables on a node of 128 MiB. Beyond that, each query of a dump reads all definitions again.
- A node keeps one version's names, so a dump beside other readers of a changing catalog loses some of the gain. That was not measured.
