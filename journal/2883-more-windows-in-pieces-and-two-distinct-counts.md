# More windows in pieces, and two distinct counts

## `dense_rank`, `lag` and `lead`

[2743](2743-sorts-and-windows-by-ranges.md) left these on one node, since no total of a range's input decides them.

| Option | Verdict |
|---|---|
| Count each range's distinct keys from the second reading | Not built. It takes a second shuffle and a hash table of all keys, and does nothing for `lag`. |
| **Hold the pieces' results, and take the totals from those** | Chosen, for windows with such a call. The totals are a piece's greatest rank, or the value in its first or last row. It holds all rows twice. |

Only a distance of one row is shared. A longer one may reach over several small pieces.

`dense_rank` over 5.1 million rows took 1.29-1.38 core-seconds with the window on one node, and takes 1.11-1.58 on 16. `lag` by a time and an id took 1.5 and takes 2.3, in single runs under different loads.
**Waits could not be judged,** for lack of idle cores. With about 200 runnable threads on 32 cores, five windows over 8 million rows waited 0.9 to 2.0 s on one node, and 0.8 to 2.3 s on 16.
So the aim of eight times on 16 nodes has not been shown for any window or sort.

## The hot key

Ranges cost a key with 8% of the rows 60% more CPU, and spared the busiest node a fifth. They are now used once a key has twice a node's share, which is 12.5% on 16 nodes, or half of all rows.
That is reasoned from the figures of 2743, and was not measured again.

## Two distinct counts

Two counts repeated every row, with one argument blanked in each copy. For texts that copies both, and makes every key wide. Under `ROLLUP` the rows were then shuffled by one argument, and the half in which it was NULL went to one node, which spilled.
Two arguments are now counted apart if one is a text or a UUID, as three were already, and also under grouping sets.

| 16 nodes, three runs in turn, with the gains of [2880](2880-texts-and-uuids-travel-as-numbers.md) | CPU, s: before | after | MB: before | after |
|---|---|---|---|---|
| A code and a UUID, 5.1 million rows | 5.80-8.12 | 2.50-2.94 | 52.2 | 34.9 |
| n09, two texts under `ROLLUP` | 2.33-3.21 | 0.96-1.47 | 9.0 | 7.8 |

On a million wide rows and three nodes, two distinct counts of digests still take 2.4 times DuckDB's CPU, and 2.5 times under `ROLLUP`, in one run. The aim was two.

## A running `bit_or`

It gathered each frame's values into an array. Windows now have aggregates of their own for `bit_and`, `bit_or` and `bit_xor`, from cluster version 7. Groups still gather, which is linear.
