# One user's queued plans kept others' long statements out

**How it showed.** While one user's 450 queued statements held a node at 80% of its budget, another's statement with 3,000 constants waited for a minute, and got 53200 ([684](684-what-users-can-still-keep-from-others.md)).

**Cause.** The statements had short texts and large plans. Only what was estimated from long texts counted against a user.

**Fix.** A short statement now counts too, with its estimate or with what binding or planning has left behind, whichever is more (`scheduler/src/statement_line.rs`). So the rule of [578](578-long-statements-kept-the-memory-for-parsing.md) applies: once another user has waited for ten seconds, a user who holds more than half loses their largest statements. That user's new ones wait for a second after each loss, or they would take what was freed. A large Flight message, and a short statement that gets no pass, wait by the same rule.

**Test.** `a_user_whose_queued_statements_keep_the_node_near_its_budget_..` in `tests/hostile/fairness.rs`. None covers Flight.

**Cost.** An honest user whose plans take over three eighths of the pool can lose statements with 53200, if another user waits for memory for ten seconds. In one run of the test's workload, 136 of 341 were stopped.

**Failed attempt.** The measured plans alone stopped nothing in the test: they are only a small part of what a queued statement holds.

**Not chosen.** To stop statements of the user who has most of them needs no measuring. But then three huge plans of one user would cost another their many small ones.
