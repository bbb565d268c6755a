# The longest statement waited for a smaller one

**How it showed.** Beside one user's endless statement with 8,000 constants, another's with 18,000 waited for a minute on a node of 128 MiB, and got 53200 ([684](684-what-users-can-still-keep-from-others.md)).

**Cause.** Their estimates did not fit together into the memory for parsing. The smaller may not be stopped, or any reader could stop others' statements by sending a longer one.

**Fix.** A running statement holds far less than its estimate, which is for the peak of parsing and planning. So after ten seconds, a user who has no long statement running may start one beyond the limit, if the kernel's figure and the whole estimate stay below 85% of the budget (`scheduler/src/request_limiter.rs`). It reserves what is left of the limit, and the backstop counts the rest.

**Test.** `a_statement_that_needs_most_memory_for_parsing_gets_it_from_a_smaller_one` in `tests/hostile/fairness.rs`.

**Cost.** Running queries may spill sooner meanwhile. Where the memory is really in use, the statement still waits.
