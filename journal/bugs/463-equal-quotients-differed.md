# Equal quotients differed

**How it showed.** `amount / units = (SELECT sum(amount) / sum(units) ..)` found none of three equal ratios.

**Cause.** A quotient had 18, 19 or 20 places by the declared sizes of its operands, and lost some when it met a wide type or was stored.

**Fix.** It has 18, as `numeric` does. No common type and no `numeric` column drops places any more: that is an error. A dividend that is declared with more than
18 places still gives its quotient as many, as in PostgreSQL.

**Test.** `tests/sql/stored_numerics.slt`, and the fuzzer's comparisons of quotients.

**Cost.** Quotients of narrow types have two places fewer, so they are refused as too small from 10^-13 and no longer from 10^-15. Variances of up to 4 places have 18 too.
As text, `2 / 3.0` had PostgreSQL's 20 places and no longer has: two cases moved from `numbers.txt` to the expected failures in `tests/known_answers.rs`. With 20 places for all, `numeric` could not hold every bigint.
