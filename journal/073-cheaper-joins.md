# Cheaper joins and aggregations

**Problem.** On 400 nodes the mix keeps the processors so busy that short queries wait. Operators and expressions were 48% of the profile on 16 nodes with
the same rows a node. The aim was to halve that. **We saved 9 to 22% of all CPU, which is roughly a fifth to a third of their part.**

A node's order ids are one in 16 on 16 nodes and one in 400 on 400, so the two used different join tables. To see the second, we loaded 4 nodes with ids
that sparse, and replicated the dimensions that 400 nodes broadcast. Times are CPU milliseconds of all nodes: the lower quartile of 4 to 9 runs, taken in turns
on a very busy machine. Single figures moved by 20% between such runs, so shares of the profile decided the small questions.

| | before | after (`af80634`) |
|---|---|---|
| the mix, 16 nodes | 294 | 267 |
| 12 of its queries by their weights, 4 nodes with sparse ids | 73.2 | 57.5 |
| of these: query 1, 3, 14 | 150, 93, 134 | 124, 63, 83 |
| TPC-H at scale 2 on 4 nodes, the mean | 483 | 380 |
| of these: query 1, 13 | 1,363, 1,502 | 865, 846 |

## What changed
- **Buckets instead of open addressing.** Only 4-byte heads are spread out, and entries lie in the order of rows or groups. Lookups take one step at a time
  for a whole batch, with no branch. Growing went from 1.6% of the mix to 0.6%. For millions of scattered groups it is no gain, since a lookup now misses the cache twice.
- **Every table has a sieve,** exact for dense keys, which the scan below may use too. It replaces the arrays for keys as sparse as one in 32, which took
  2.6% of the mix just to clear. Query 1 on 16 nodes had such an array, and gained only 6%.
- **Chains are walked side by side.** Walking one at a time was 12% of query 3, and now is 5%.
- **A single integer key's code is one subtraction.** The table tests the range anyway.
- **Short strings really are copied at a fixed size.** Journal 140 believed that they were, but the compiler had merged the fixed and the exact copy into one call of
  `memmove`. That code also copied the first build row's string for every NULL that padded an outer join, beyond what was reserved.
- **Expressions.** `LIKE '%a%b%'` searches for its parts, where Arrow compiled a regular expression for each batch. Comparisons of integers, long IN lists,
  `length`, CASE and checked products have tighter loops. These were measured only together with the rest.

## Wrong guesses
- **That the lines of an order lie together, and in the order of the orders.** We sought each run of equal keys once (`af80634`), and then tried the build
  row after the last match first (`6bcf61a`). Neither gained, and then we looked at the rows: a load's exchange sorts each frame by whichever column saves most bytes,
  and for line items that is the product. On rows that we had kept in order, lookups were 14.4% of query 1 with both, and 13.2% with neither. Both are gone, and
  loads go on reordering.
- **That stores to computed places stall the loops without branches.** Collecting positions through a bitmap or a table of bytes took 1.6 to 2.8 ns a row, against 1.8.

## Not built
Only reasoned about, from the profile:
- Strings kept as dictionaries from a join to its GROUP BY: about 15% of queries 3, 12 and 14, and 4% of the mix, for a second form of array in every crate.
- Loops compiled a second time for AVX2. Most of what is left waits for loads at random places, which wider vectors do not hasten.
- Numerics of 64 bits in memory. Gathering, multiplying and adding 16-byte values is about a fifth of query 1.
- A backstop that looks less often (0.6% of the mix). We kept the slack.
