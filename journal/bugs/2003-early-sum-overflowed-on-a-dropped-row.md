# Summing up early overflowed on a row that the join drops

**Found by** an independent test of joins.

**How it showed.** `sum(quantity * cents)` over a join gave 22003 for a row without a partner.

**Cause.** The arguments of aggregates are computed below the joins.

**Fix.** After an overflow in a plan that sums up early, the statement starts again without that technique. Plans and their bytes are as before, and a true overflow costs a second run.

**Test.** `rewrites::summing_up_early_overflows_only_on_a_row_that_has_a_partner`.

Refusing the technique for arithmetic would have lost it for most sums of products. Carrying a failure in each partial result would have widened every one.
