# One user's long statements kept the memory for parsing

**How it showed.** Beside one user's endless statements with long `IN` lists, another's that needed more than a 32nd of the pool waited for a minute, and got 53200.

**Cause.** There was one line for all users, so a statement that did not fit held up those that did. And nothing took memory back from a statement that never ended.

**Fix.** Each user has a line, and of their first statements the one whose user would then hold least goes first (`scheduler/src/statement_line.rs`). One that gets no thread holds up nobody.
After ten seconds, a user who holds more than half, and more than the waiter would, loses their largest statement with 53200. That also ends its waits for a client that neither reads nor sends.
A fixed half for each user would have halved the longest statement that a node takes.

**Tests.** `a_user_whose_long_statements_take_all_memory_..` and `a_statement_that_keeps_nearly_all_memory_..` in `tests/hostile/fairness.rs`.

**Cost.** An honest statement of that size can be stopped for another user's. A statement that needs more than another user holds, and does not fit beside it, still waits for its minute.
