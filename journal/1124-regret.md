# A harness for regret, and what it first found

## The problem

Larkspur's plans are good, but the planner was tuned on them. Single untuned joins have taken many times the CPU or the bytes of another plan. Nothing said how often, or whether a change to the planner helps in general.
[crates/regret/README.md](../crates/regret/README.md) describes the method that came of this.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Which join orders are rivals? | Random ones; the planner's runners-up; the best by true sizes | The last. Most random orders of eight tables explode, and the runners-up share the planner's errors. The generator knows every key's distribution, so it computes the sizes with no query. |
| How is an order forced? | A seed for the search; hints; the order of `FROM` | `FROM` with brackets, under `keep_join_order`. It is a few lines in the planner, and a user can try an order too. |
| What is CPU? | The operators' meters; the processes' clocks | The processes', which include planning and sockets. |
| What bounds a rival? | A timeout; its CPU | Its CPU, which means the same on a busy machine. |

Only the chosen ones were built.

## Making the queries heavy

At least half should take over a core-second. The first two generators were far from that.

| Generator | Rows of the largest table | Over a core-second |
|---|---|---|
| Filters are added until the best order's joins deliver 1 to 10 times that table | 4 million | 1 of 20 |
| 3 to 30 times, and the other tables must keep many rows | 4 million | 11 of 37 |
| The kind of join is drawn first, and in 70% of queries the filters together keep a tenth | 6 million | 7 of 15 |
| The same | 10 million | 51 of 77 |

The wrong guess was that rows out of joins make a query heavy. One with 12 million took 0.13 core-seconds and 30 KB: strict filters left one large table, and all else was broadcast.
Drawing again until the size fits also favoured what explodes. In the second generator, 31 of 37 queries were self-joins.

## The planner of b0da9c4

Eight nodes of one thread, with the defaults, on a very busy machine. These are queries 0 to 36 of seed 11 and 0 to 39 of seed 12, neither of which was used above. Each figure is of one run.
The median query took 1.4 core-seconds. One chosen plan was cut off at 30, where its best rival took 27.

| Of 77 queries | Median | 90% | Worst | Over 2 | Over 5 |
|---|---|---|---|---|---|
| Regret | 1.00 | 1.23 | 2.43 | 1 | 0 |
| Regret by CPU alone | 1.15 | 1.79 | 3.93 | 5 | 0 |
| Bytes with estimates 1,000 times too low (76) | 1.00 | 1.44 | 193, and one cut off | 5 | 5 |
| Bytes with estimates 1,000 times too high (76) | 1.00 | 6.17 | 194, and two cut off | 8 | 8 |

The least of a dozen noisy times is below their mean, so a regret by CPU alone of about 1.15 says nothing.

Both runs were interrupted for lack of time. Differing answers were then told only in the summary, so **these 77 say nothing of whether the plans agreed**. They are now told at once.
Two runs of 30 queries with `--rows 300000 --limit 2` (seeds 21 and 22) did end. Of their 797 plans 749 answered, each with the same rows as its rivals. Their worst regrets were 2.02 and 3.57.

### The kinds of worst case

| Seed, query | Figure | What happens |
|---|---|---|
| 11, 5 | regret 2.43, and 2.48 when repeated | A cycle of seven tables. The filtered dimension is joined late, after three stages of reductions, two of which drop no row: a side is reduced by keys that came from itself. A join of two *measured* results on a skewed key is put at 4.4 billion rows, and has 1.9 million. |
| 11, 2 and 10; 12, 16 and 32 | up to 2.5 times the CPU and 1.7 times the bytes | `without = reduction` wins in both. |
| 12, 29 | 3.9 times the CPU, with a regret of 1 | Three facts joined on one date. The chosen plan moves 0.16 MB, and no rival beat it in both. |
| 11, 27; 12, 1, 12 and 17 | 10 to 194 times the bytes on wrong estimates, in both directions | All are a top-N over a many-to-many join. Probably the trial with a threshold is lost: it is a filtered scan, which then seems either too small to suffice or too costly. That is from reading the code, and was not confirmed. |

## What it does not find

77 queries cannot show a 99th percentile, and none came near the worst cases that are known from elsewhere. Those had joins on ranges, subqueries, and groups over several aliases of one table, which the generator does not make.
Nor does it make outer joins. Only 7 of the 77 had no many-to-many join, since a plain star seldom reaches the least size. Where every plan is bad, because a rewrite is missing, regret is 1.
