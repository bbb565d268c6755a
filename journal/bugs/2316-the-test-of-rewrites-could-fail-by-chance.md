# The test of rewrites could fail by chance

**Found by** a review of that test.

**How it showed.** It did not show in the long runs. The review expected 40001 from a `REFRESH`.

**Cause.** The cluster drops an unfit derived table even while upkeep is paused. The test makes one unfit for a moment, so a late drop can meet a later `REFRESH`. With the `REFRESH` held in an open transaction, its commit did get 40001, and a repetition 42P01. That conflict is documented, and the test did not allow it.

**Fix.** After 40001 the test repeats the statement, and demands that the table is gone. The same change gave shapes to the four techniques that no run had reached. `grid` and `replica_groups` need dozens of nodes. `passed_keys` needs more outer rows than travel as a list, and `broadcast_once` a smaller table. On 7cc14ac4 each of the seeds 1 to 12 fails: five on a shared star, two on the rollup that outlived a NOT NULL, and five on the early overflow.

**Test.** `rewrite_shapes.rs`.

**Cost.** CI also runs 300 of its queries on 32 nodes.
