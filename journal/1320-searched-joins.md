# One mechanism for ranges, ORs and NOT IN

## The problem

A join had equality keys and a residual, and tried every pair with equal keys. With no key, or a key of twenty values, that is quadratic.
At a million rows against a hundred thousand, a range lookup, an OR of two equalities and a two-column NOT IN each ran for over 30 s.
Validity ranges under a key took 11 s, and a correlated NOT IN 13 s.

## Options

| Option | For | Against |
|---|---|---|
| A sort-merge or IEJoin operator for ranges, a UNION for ORs, and a null-aware hash table for NOT IN | Each is well known | Three mechanisms, each of which needs six kinds of join, its own spilling, and an arm in the planner and the validator. None serves `lo <= x AND (hi IS NULL OR x < hi)`, which is the usual validity test |
| Bins: cut the axis into buckets and join on those | It can be shuffled | It needs a width, fails on long or nested intervals, and has no meaning for text |
| **Indexes over the hash join's own table** | Kinds, spilling, runtime filters and distribution exist already | A join with no key still broadcasts |

Only the last was built. The residual is weakened to an OR of ANDs of comparisons, the *access paths*. NOT IN turns out to be such an OR: `a = x OR a IS NULL OR x IS NULL`.
Each path's index is hashed by its equalities and sorted by one bounded value, with a Fenwick tree of maximums for a second. An index only proposes pairs, and the whole
condition is tested on each. So a hash collision or a loose bound costs time and never an answer.

## Decisions within it

- **The operator decides whether to index.** It walks chains until the pairs wasted on long ones would have paid for the indexes. A join of orders with their lines never builds one.
- **Errors.** A path computes `100 / d` for every row, where the condition might have been guarded. If that fails, the join walks its chains as before. So any expression may be searched by.
- **Conditions that can fail stay above inner joins**, and `abs` can overflow. So the first build never searched by `abs(a.x - b.x) < 5`, and the query timed out at 100,000 rows.
  Moving such a condition down could raise new errors. The join now gets `later(condition)` instead, which is always true and is never computed, but has the condition's paths.
- **A semi join that builds on its kept side** would visit every match of every probe row. Forcing the other side would lose runtime filters. Instead a matched row lowers its node of the tree, and is not seen again.
- **Spilling.** A table that does not fit is joined in blocks, each of which read the whole probe side: quadratic again, with a small constant. Beyond four blocks both sides are now sorted, and zone maps skip
  the batches that a block cannot match. Four is an estimate from the costs of a sort and a search, and was not tuned.
- **An OR cannot be sorted by all of its arms.** If both sides are too large for memory, the planner makes one hash join for each arm.
- **NOT IN on n columns has 3^n paths.** So it is first a plain anti join, and then a second join for the pairs with a NULL. That indexes two of the columns, and builds nothing if there are no NULLs.

## Roofline and measurements

A lookup among 100,000 sorted intervals is 17 dependent loads from 1.6 MB. With the last five or so from the outer cache, that is about 100 ns alone, or 30 ns if searches overlap.
Testing and delivering the pair adds about 20.

The first version spent 360 ns a row in the search. The wrong guess was that the tree costs nothing after the last match: it climbed through about eight nodes, each a cache miss.
Each node now also has its bucket's maximum so far, which ends that at once, and sixteen binary searches go in step. Together the two brought it to 220 ns, on a machine whose caches were shared with many compilers.
That is still far from the floor. Each match reads an entry and two nodes at random, and those loads do not overlap yet.

Four nodes of one thread share four cores. The smaller table has a tenth of the rows. Figures are core-seconds, the best of up to three runs. The machine was very busy, so the waits, in seconds, are rough.

| | 100,000 rows, 512 MiB | A million | Its wait, and DuckDB's | A million, 128 MiB | Ten million |
|---|---|---|---|---|---|
| A plain equality, for comparison | 0.015 | 0.043 | | 0.036 | 0.44 |
| Null-safe equality by OR | 0.015 | 0.050 | 0.045, 0.049 | | |
| A point in ranges | 0.033 | 0.34 | 0.23, 0.68 | 0.31 | 9.3 |
| Ranges under a key | 0.035 | 0.27 | 0.15, over 3 | 0.26 | 3.1 |
| An OR of two equalities | 0.037 | 0.33 | 0.20, over 3 | 0.34 | 1.2 |
| IN on two columns, as a value | 0.027 | 0.072 | 0.074, 0.027 | | |
| NOT IN on two columns | 0.024 | 0.081 | 0.065, 0.040 | 0.077 | 1.5 |
| A correlated NOT IN | 0.024 | 0.12 | 0.078, 0.043 | 0.12 | 1.4 |
| As of, by LATERAL | 0.10 | 0.97 | 0.80, over 3 | | |
| As of, by max | 0.073 | 0.92 | 1.0, over 3 | 0.99 | 12 |
| As of, with no key | 0.085 | 0.94 | | 1.1 | 17 |
| Eight count(DISTINCT), which took 0.46 and 7.2 | 0.11 | 1.2 | 1.7, 0.69 | | |

The step from memory to disk costs a join with no key a factor of three, since every node then sorts the whole broadcast side and its own rows.
An OR is cheaper for each row as two hash joins than as one searched join, so splitting it might pay for smaller sides too. That was not tried.

## What is still quadratic

- A join that really has that many matches, such as a running total by a correlated `sum`.
- Four bounds on two axes, as for points in boxes, use one axis.
- NOT IN on three or more columns whose first two have few values, for those rows that have a NULL.
- An OR under a key whose rows do not fit into memory, and the second join of such a NOT IN, read the probe side once for each block.
- A batch in which a path's value fails is joined by its chains.
