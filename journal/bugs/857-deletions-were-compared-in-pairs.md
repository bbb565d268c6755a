# Deletions were compared in pairs

**How it showed.** Two transactions each made 300 updates of different rows of one table. The second commit took 145 seconds on a busy machine, and its client heard nothing meanwhile.

**Found by** an independent tester of the query and write paths.

**Cause.** Each statement leaves a deletion vector in each shard. A commit compared each of its own with each that others had committed since, and opened both files every time: 1.8 million comparisons.

**Fix.** It compares up to 128 of a shard's small vectors with as many of the others at once. The same commit took 4 seconds, on a less busy machine.

**A failed attempt.** At first large vectors were compared so too. Another independent tester found that two single rows far apart then made a commit read all of a vector of millions, and again for those that were deleted meanwhile:
28 seconds instead of 0.4. So a pair with a large vector is compared alone, as before (`small_vectors_are_compared_together_and_a_large_one_with_each_other_alone` in `shards`).

**Test.** `transactions::two_transactions_of_hundreds_of_deletions_are_compared_exactly_and_without_a_stall`, whose commit took 33 seconds before. It also has two transactions that share one row each with the others, and must get 40001.

**Cost.** A commit holds up to twice as many row ids at once, and the listings of 256 vectors. No format changed.
