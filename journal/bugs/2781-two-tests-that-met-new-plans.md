# Two tests that met new plans

**A query without one right answer.** The fuzzer's new shape for windows with `ROWS` frames ordered by `id, w`, and took that for a total order. Its writes add rows that tie in both and differ in `m`.
At query 1,144 PostgreSQL and we put 11 such rows in different orders, and a running `bool_or` differed in 4 of them. No other row differed. The shape now also orders by every column that its functions read, and so do two shapes of the latest row. Seeds draw the same queries.

**A join that no longer spills.** A test demanded that `NOT EXISTS` with one inequality spills. [2685](../2685-the-shapes-that-tools-write.md) reduces that side to its least value, so nothing is left to spill.
The test's query now has a second inequality, which is always true and keeps the search of a million rows. The old query is still asked for its answer.
