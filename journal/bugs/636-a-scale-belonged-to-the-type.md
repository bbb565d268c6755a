# A numeric's scale belonged to its type

**How it showed.** `round(amount / days * used, 2)` was a cent off PostgreSQL's in 78 of 20,000 rows. `1 / 3e10 * 1e12` was 33.33333333, `1.50` in a plain `numeric` column
printed as `1.5`, and `coalesce(amount, 0)` as `0.00`. Small quotients, and sums of quotients that cancel, were refused or became zero.

**Cause.** Every numeric was a 128-bit integer with one scale for all rows, which for a quotient was 18 places. PostgreSQL chooses a scale for each value.

**Fix.** There are two kinds of numeric. Where PostgreSQL gives all rows one scale, nothing changed. Any other is a `Type::LongNumeric`, whose values carry their scales, and
`expression/src/long.rs` and `transcendental.rs` compute them on `num-bigint`, with PostgreSQL's scale for each result. The rules for floating scales, small results and cancelled terms are gone.

A long value is a string of bytes (`model/src/long_numeric.rs`). That made most of the engine work as it was:

- All but the trailing zeros are a key that sorts as the value does. So sorts, groups, joins and windows needed only what they already did for `-0` and intervals: take the
  canonical form first. Ranges in segments hold keys. The key hash of a value is that of the equal integer or declared numeric, so no stored row moves.
- A value takes half as many bytes as its text, zeros included, as a `bytea` does. So the limits on bytes bound its text and its arithmetic too. An exponent would have been shorter,
  and would have let six bytes stand for thousands of digits in every operator.
- It has at most 4,096 digits before the point, where PostgreSQL has 131,072, so no single step of arithmetic holds up a cancel. More are error 22003. After the point it has
  PostgreSQL's 16,383, to which a product is rounded. With 4,096 there, `SET b = b * (1 + r / 365)` failed on the 205th day.

**Tests.** `tests/sql/long_numerics.slt` and `tests/known_answers.rs`. The tests of expressions, of the catalog and the fuzzer lost their tolerances and compare numerics as text.
Those of operators, storage and exchanges draw the new type too.

That fuzzer ran for an hour from seed 920000, before the last few fixes, and no query of 73,000 failed. Four probes differed, none through a fault here: two took the `max` of equal values,
and in two PostgreSQL rounded a power wrongly that was nearly halfway. The fuzzer now knows both. Shorter runs before it found [638](638-a-semi-join-merged-equal-values.md),
[639](639-using-showed-the-right-key.md), and a grouping that never ended on keys of over 24 digits with trailing zeros.

**Cost.** CPU time in milliseconds for 3 million rows on one node with two threads, the median of three runs, on a busy machine:

| Query | Before | After |
|---|---|---|
| like TPC-H 1: sums of products, and three averages | 110 | 110 |
| like TPC-H 14: `sum(CASE .. THEN price * (1 - discount) ELSE 0 END)` | 50 | 180 |
| like TPC-H 17: `quantity < (SELECT 0.2 * avg(quantity) ..)` | 380 | 1,610 |
| `sum(coalesce(price, 0))` | 10 | 240 |
| `sum(price / quantity)` | 60 | 1,180 |
| `sum(round(price / quantity * 7, 2))` | 160 | 2,180 |
| the top 10 by a quotient | 70 | 960 |
| the sum of a plain `numeric` column | 30 | 190 |
| grouping by one | 130 | 140 |

- **Arrow has no decimal with a scale for each value, so Flight and Parquet exports give long numerics as text**, also `round(avg(x), 2)`. They were decimals. A user must now cast
  for a number, and pandas treats the text as strings without a word. A decimal would have to round or refuse, and could not restore a backup as it was.
- The `wire`, `catalog`, `segment` and `backup` formats changed. A plain `numeric` is text in a backup's files, and the padded decimals of older ones are read without their zeros.
- A query on `pg_catalog` can no longer group by a long numeric, or take `DISTINCT` or a window over one (0A000), since DataFusion would tell 1.5 from 1.50.
- The planner treats long numerics as it does floats: it does not aggregate early by them, or move a condition on one below a grouping.

**Failed attempt.** An earlier fix gave all quotients 18 places ([463](463-equal-quotients-differed.md)), which made equal quotients equal, and small ones worse.
