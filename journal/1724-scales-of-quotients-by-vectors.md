# The scales of quotients, a vector at a time

**Problem.** The queries of [636](bugs/636-a-scale-belonged-to-the-type.md) should take at most twice what they did before numerics had PostgreSQL's scales. Quotients were the furthest off ([1341](1341-numerics-as-integers.md)).
The division itself was the smaller part. Most went to choosing each row's scale, and to checks of 128 bits.

Where each side has one scale and under 42 bits, doubles hold the digits exactly. So `expression/src/run/quotients.rs` finds all scales by vectors, checks the largest once, and then only divides. Other batches take the old loop.
A test compares the two around every power of ten.

CPU ms for 3 million rows on two threads of a quiet EPYC, as medians of three runs in turn, each the best of three. **The first column is from another machine, and the data is our own**, so the ratios are rough. A busy Xeon took twice as long as the EPYC.

| query | 636's "before" | without this | with | times "before" |
|---|---|---|---|---|
| like TPC-H 1 | 110 | 50 | 48 | 0.4 |
| like TPC-H 14 | 50 | 49 | 49 | 1.0 |
| like TPC-H 17 | 380 | 219 | 162 | 0.4 |
| `sum(coalesce(price, 0))` | 10 | 20 | 18 | 1.8 |
| `sum(price / quantity)` | 60 | 108 | 58 | 1.0 |
| `sum(round(price / quantity * 7, 2))` | 160 | 159 | 110 | 0.7 |
| the top 10 by a quotient | 70 | 126 | 75 | 1.1 |
| the sum of a plain `numeric` column | 30 | 65 | 63 | **2.1** |
| grouping by one | 130 | 107 | 99 | 0.8 |

The later build also has the changes of [1720](1720-a-flat-profile.md), which the third query owes most of its gain to. Each of the three with a quotient saves 17 ns a row.

**Left.** A plain `numeric` column is stored as bytes, and reading each into an integer takes most of its sum.
