# A LIMIT did not end a recursion under a set-returning select list

**Found by** a review of the known issues.

**How it showed.** `SELECT unnest(ARRAY[n, n]) FROM r LIMIT 3` ran on until `n` overflowed.

**Cause.** Not the set, as [2009](2009-limit-did-not-end-a-recursion.md) suggests. To keep the copies of equal rows together, the binder numbers the rows, and `stages/enough.rs` gave up at any window when it had to count.

**Fix.** A window that only numbers rows may be counted through, if no condition or set reads the number.

**Test.** `recursive_limits.slt`.

**Cost.** None.
