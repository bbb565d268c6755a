# Sorting by ordinals, and numbering partitions

**Problem.** `lag` by a text key took 410 ns a row in its operator. Each row's keys were turned into bytes, read twice to find the bits that vary, and compared again wherever a partition had few rows.
Cutting rows into ranges made the same byte keys, at 75 ns a row, and did so twice.

| Option | Verdict |
|---|---|
| Sort a window by the hash of its partition | Not built. Collisions need the keys compared in sorted order, which misses the cache as often as a hash table does. |
| Exact integer keys for all types, with byte keys only for texts | Not built. A UUID or a text that only breaks ties would force byte keys on every row. |
| **Pack as many leading bits as fit beside the row's place, and make byte keys only for rows that still tie** | Chosen. If most rows tie, it falls back to byte keys and has wasted one sort of integers. |

A window whose partition is not one integer numbers its keys by hashing, within each share, if the table surely fits. The key's columns are then dropped unless something else reads them.
Ranges are cut by the first key's ordinal, and only rows that tie with a bound get byte keys. The leader of a partition keeps the first 16 bytes of its key beside it, and is asked for ahead.

## Figures

Night at 1.5 GB on 16 nodes, on an overloaded machine. Operators' times are single runs, before the later change to copying. Queries' are the range of three, in turn with the old build, and include the gains of [2880](2880-texts-and-uuids-travel-as-numbers.md).

| CPU, s | before | after |
|---|---|---|
| The window of n10, 5.1 million rows | 2.1 | 1.3 |
| The first row of each key in n02 | 1.6 | 1.2 |
| n11, `ntile` by ranges, which has no text | 0.82-1.10 | 0.48-0.66 |
| n12, `row_number` with a hot key | 0.85-1.03 | 0.55-0.74 |

**Open.** A sort whose first key is a text gains nothing. The first row of each key still misses the cache twice for each row, in the table of keys.
