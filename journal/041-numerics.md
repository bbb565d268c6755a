# Numerics have 128 bits and a scale that belongs to the type

**Problem.** PostgreSQL's numeric has any length, and each value has its own scale. Ours must add, hash, sort and travel at the
speed of an integer, and may never be silently wrong.

**Options,** reasoned about and not built: values of any length (an allocation for each, and no Arrow or Parquet kernels); 256 bits
(twice the memory in every hash table); doubles for quotients (the type would no longer be numeric, and `avg(bigint)` would lose
digits). We keep `Decimal128`, and use 256 bits only inside a product, quotient or root that needs them.

**Rules.**
- `+ - * %` and sums are exact, at PostgreSQL's scale. The precision is the least that always suffices, up to 38. Only where
  that cap bites is there a check, and then overflow is 22003. An integer literal counts with its own digits.
- A quotient is rounded half away from zero and marked `floating`. It has 20 places, as PostgreSQL's has below one, if 18 digits
  suffice before the point. Otherwise it has 19 or 18, which leave room for the average of any bigints. It keeps at least the
  places of a declared dividend. So quotients from 0.01 up have 16 significant digits or more, and tiny ones have fewer.
- What is computed from a floating value is floating. A product with one is rounded back to 18 to 20 places: kept exact, the
  product of two quotients would have 40 places and no room for a single digit before the point.
- `numeric` with no precision is `(38, 18)`, floating. An explicit cast of an integer, a numeric or a quoted literal keeps its own
  scale instead. Text or an exact numeric with more places is an error. Floats and quotients are rounded, since their last digits
  were never exact; refusing them would make `round(random()::numeric, 2)` fail for a rare row.
- A comparison first tries to give a literal the column's type, which leaves the column bare for pruning. Otherwise both sides go
  to the greater scale. If that needs more than 38 digits, as for a sum against an average, the side that is scaled up saturates
  at ±10^38. The other side cannot reach that, so the answer is exact, and the two sides can still be keys of a hash join.

**Checked.** 20,000 random pairs of 1 to 38 digits at scales up to 25: quotient, comparison and square root each agreed with
Python's `decimal` at 500 digits, to the last place, overflows included.
