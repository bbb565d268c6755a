# A subquery took padded values for one

**Found by** a lead of an independent test of answers, which we reproduced.

**How it showed.** A correlated subquery, or a function, gave `x` and `x` with trailing spaces the same `octet_length`.

**Cause.** The distinct outer values were told apart by a cast to text, which drops the padding of a `bpchar`.

**Fix.** The padding is kept.

**Test.** `function_calls.slt`.

**Cost.** None.
