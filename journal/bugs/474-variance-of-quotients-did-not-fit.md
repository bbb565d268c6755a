# The variance of quotients could not be stored

**How it showed.** After [463](463-equal-quotients-differed.md), `INSERT .. SELECT variance(amount / units)` into a `numeric` column failed with 22003.

**Cause.** The variance had 20 places or more, and a `numeric` no longer drops any.

**Fix.** A variance of rounded values has at most their 18 places.

**Test.** `tests/sql/stored_numerics.slt`.

**Cost.** It is refused as too small below 10^-13, as a quotient is.
