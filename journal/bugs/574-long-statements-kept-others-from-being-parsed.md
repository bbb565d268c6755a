# One user's long statements kept others from being parsed

**How it showed.** A reader ran four endless statements with long `IN` lists. Another user's query of 1,000 tokens then waited until its timeout.

**Cause.** Large statements wait in one line for their memory. The first held it for ever, and the next stood at the head of the line.

**Fix.** After a second in line, a statement may use a spare part of the pool, of which each user gets a little (`scheduler/src/request_limiter.rs`).
A statement that is larger than that still waited, until [entry 578](578-long-statements-kept-the-memory-for-parsing.md).

**Test.** `a_user_whose_long_statements_take_all_memory_for_parsing_leaves_some_for_others` in `tests/hostile/fairness.rs`.

**Cost.** Statements may hold a twelfth of the pool more than before. The head of the line may wait longer, since others pass it.
