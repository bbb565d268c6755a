# A reader's queued statements locked out the admin

**How it showed.** A reader sent an endless statement on 480 sessions of a node of 128 MiB. The admin's query on `shardline.queries` then waited for a minute, and got 53200.

**Cause.** Queued statements keep their plans, and they were let in until the node stood at 80% of its budget. There all new statements wait, and the backstop cancels nothing below 85%.

**Fix.** After a second, a few small statements go on all the same if another user has statements on the node: two of each user, and six in all (`scheduler/src/request_limiter.rs`).
The sending of a Flight answer gets the same pass.

**Test.** `a_user_whose_queued_statements_keep_the_node_near_its_budget_..` in `tests/hostile/fairness.rs`. None covers Flight.

**Cost.** Such a statement runs with little memory, and may fail with 53200 or make the backstop cancel the largest one, where it would have waited. Long statements still wait.
