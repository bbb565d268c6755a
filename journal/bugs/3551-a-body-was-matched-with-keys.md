# A function's body was matched with keys, and its argument was not

**Found by** an independent test of answers.

**How it showed.** Under `ROLLUP`, a function of a key got NULL in subtotals, and a part of a body became NULL. Equal arguments made two keys of a body one. `ORDER BY random()` gave its value to the `random()` in a body.

**Cause.** The body was written out before the grouping, with no trace of the call.

**Fix.** [Marks and deferred arguments](../3550-a-call-is-one-thing.md).

**Test.** `function_calls.slt`, and the random `equalities`.

**Cost.** None in plans.
