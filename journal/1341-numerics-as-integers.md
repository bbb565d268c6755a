# Numerics are integers until they overflow

**Problem.** Since [636](bugs/636-a-scale-belonged-to-the-type.md), a numeric whose rows may differ in scale is a string of bytes, and every step of arithmetic read two of them into big integers
on the heap and wrote a third. `sum(price / quantity)` and even `sum(coalesce(price, 0))` had become 20 times slower.

## Options

| | |
|---|---|
| An integer path inside each step, between bytes | Not built. Writing the bytes takes 30 ns a value even with no loop over digits, and reading them over half of that. That is more than the aim for a whole query. |
| Choose a fixed scale in the planner wherever the scales could not be told apart | Not built. It is a list of special cases, and does nothing for quotients, whose scale depends on their values. |
| **A form of the column: an integer of 38 digits and a scale for each row** | Chosen. |

`Form::Scaled` keeps both in one 256-bit slot. Packing them into 128 bits would halve it, but Arrow's only such types are those of declared numerics and UUIDs. Code that forgot
to flatten would then misread the values without a word, where now it panics.

Each loop in `expression/src/run/scaled.rs` gives up on the whole batch as soon as a row is too long or would be an error. The old code then runs, so errors and long values have
one implementation. A test compares 180,000 random results of both, digit for digit. A sum keeps 128 bits, and moves them to a big integer only when they overflow.

CPU ms for 3 million rows on one node with two threads, the best of three. The queries are those of 636, on data of our own. The build that 636 calls "after" takes 1.5 to 2.7 times as long on this
machine as it did there, but for the last query.

| query | 636's "before", on its machine | big integers, here | bytes between operators | scaled |
|---|---|---|---|---|
| like TPC-H 1 | 110 | 188 | 132 | 76 |
| like TPC-H 14 | 50 | 479 | 345 | 80 |
| like TPC-H 17 | 380 | 2,472 | 444 | 378 |
| `sum(coalesce(price, 0))` | 10 | 574 | 264 | 35 |
| `sum(price / quantity)` | 60 | 2,070 | 532 | 234 |
| `sum(round(price / quantity * 7, 2))` | 160 | 3,503 | 559 | 307 |
| the top 10 by a quotient | 70 | 1,535 | 461 | 231 |
| the sum of a plain `numeric` column | 30 | 351 | 109 | 68 |
| grouping by one | 130 | 109 | 89 | 79 |

The aim was twice the first column. Five queries meet it as the figures stand. Divided by each query's own factor between the machines, seven do. The sum of quotients takes 2.2 times, and the top 10 takes 2.1.

**A mistake that measured something.** In the first build, maps still flattened their results, so each value was written as bytes between the expression and the sum. That is the column
"bytes between operators", and shows what the first option would have given at best.

**Left.** `sqrt`, `power`, `abs`, the variances and casts to floats still use big integers. One long value slows down its whole batch. Of a division, a third
is the 128-bit quotient itself, and the rest is mostly PostgreSQL's choice of the scale.
