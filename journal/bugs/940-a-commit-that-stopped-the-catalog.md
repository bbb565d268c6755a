# A commit that stopped the catalog

**How it showed.** On five nodes, a transaction ran 1,000 `DELETE`s while others ran 6,000 on other tables. Its `COMMIT` took 19 seconds, and statements on all nodes waited for it.
With 8,400 they failed with 58000, although all nodes were up. The machine was heavily loaded. Found by: an independent tester of the engine's core.

**Cause.** A commit arrives in parts of 256 segments. For each part, the state machine read all deletion vectors that had been committed since the snapshot, in all tables, and compared each with each of the part's.
It did so twice, to check the commit and to write it. Here that was 160 readings of 120,000 vectors, on every voter.

**Fix.** The check notes the vectors of all parts, and then reads the others' once. It looks each up in a tree of bounding boxes over table, hashes and row ids ([overlaps.rs](../../crates/catalog-state/src/overlaps.rs)).
Writing does not compare again. The writer's own comparison, in `shards`, uses the same tree.
The outcomes are as before: the first change that overlaps decides between 40001 and a request to compare, and goes before the refusal of any later change.

**Tests.** In [deletions.rs](../../crates/catalog-copy/src/tests/deletions.rs), `a_commit_of_many_parts_reads_the_deletions_of_others_once` counts the vectors that are read, and failed before.
`the_first_change_that_is_refused_decides_the_outcome` checks 400 random commits against the plain rule, and passes both before and after.

**Cost.** While it checks a commit, a voter holds about 250 more bytes for each of its vectors. The time still grows with the deletions since the snapshot, but no longer with their product with the commit's own. No format changed.
