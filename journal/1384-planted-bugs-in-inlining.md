# Do the tests of inlined rows find bugs?

**The problem.** Inlining can lose rows, and its tests were written with it. So eight bugs were planted, each behind a switch, in a build that was never committed.

| planted | found by |
|---|---|
| Inlined deletions are not compared with later commits | `catalog-copy`: `inlined_deletions_are_compared_…` |
| Vectors are not compared with later inlined deletions | the same |
| A scan does not apply vectors to inlined rows | three of [inlining](../tests/inlining.rs) |
| A snapshot sees cached rows of later commits | `random_transactions_agree_with_a_model_of_snapshot_isolation` |
| A new replica takes its cache for complete | `catalog-copy`: `what_a_node_takes_for_complete_…` |
| A flush drops the commits that came while it ran | three of inlining |
| A premise overlooks unflushed writes | **nothing at first.** Its test always flushed before the commit. It now tries both, and finds it |
| After a split, each child gives all of its parent's added rows | **nothing at first.** It takes two bookmarks that are both older than the split |

The simulation was not tried against them: its runs were stopped for lack of CPU.

An independent tester then found what no planted bug stood for: [full disks](bugs/1385-inlined-rows-ate-the-reserve.md), and [a deleted row that is older than a constraint](1382-the-log-of-commits.md).
