# Numerics that are too small, and variances that are ill-conditioned

**Problem.** A scale belongs to a type here ([041](041-numerics.md)), so `exp(-50.0) > 0` was false. `exp`, `ln`, powers and variances were computed
in doubles, so `ln(1.000000000000000001)` was 0, and `stddev(1700000000000000000 + id)` was 0 where PostgreSQL has 1.87. Both were documented as
"at most 15 digits", which was untrue: they had none.

## Variances

| option | |
|---|---|
| Subtract a first value, then use doubles | Still 15 digits, and a partial result would need its origin in 128 bits. |
| Big integers for each group | Exact, but an allocation for each row. |
| **Count, sum and sum of squares in 256-bit words** | Chosen for integers and numerics. Exact, in any order, and it cannot overflow before 2^63 rows. A group takes about 110 bytes instead of 24. On the wire each number takes only its own bytes, about 15 in all for small integers. |

The first two were only reasoned about. For floats we keep Chan's formula, with the mean as a distance from one of the values: 32 bytes instead of 24.
We expected to have to match PostgreSQL there. But for `1700000000000::float8 + g % 5` over 100,000 rows it answers 3.407, and the truth is 2. We give 2.

## Roots, powers and logarithms
They are now computed in big integers with 320 binary places, and rounded once. Pairs of doubles have only 31 digits, and `bigdecimal` has no logarithm.
A library of arbitrary floats would have replaced two series of ten lines each with a new tree of dependencies, while `num-bigint` is under Arrow already.
On a busy machine a row took 2.4 microseconds for `sqrt`, 7 for `ln` and 13 for a power, where the last two had been one operation on doubles. Whoever wants speed casts to `double precision`.

## Small results

| An error when | Reasoned consequence |
|---|---|
| never | The bug. |
| the result becomes zero | `1 / 7e17` is `0.000000000000000001`, 30% off. |
| **fewer than 6 digits are left** | Chosen. At 18 places, that is below 10^-13. |
| fewer than PostgreSQL's 16 are left | `1 / 3000` fails. |

A scale for each value would end the question, and is a new representation of every numeric.

The plain rule would have broken three ordinary things, so each has an exception:
- `round(x::numeric, 2)` of a float that is 5e-17 from cancellation. What is rounded further at once may underflow. That is decided when the expression
  is folded, after binding, so that it still matches its `GROUP BY` key.
- `(share - avg(share)) / avg(share)` where the two are equal but were rounded differently. An operand within 100 units of its last place counts as noise.
  That left a hole: a stored `numeric` below 10^-16 could still be divided to zero. [333](333-which-small-numerics-are-noise.md) closes it.
- A constant is one value, so it can simply have the scale that it needs.
