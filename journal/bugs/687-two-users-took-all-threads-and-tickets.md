# Two users took all session threads, or all tickets

**How it showed.** Beside two users' endless statements, a third's `SELECT 1` got no answer, and neither did a heavy query ([684](684-what-users-can-still-keep-from-others.md)).

**Cause.** There was one spare thread and one spare ticket, and neither can be taken back from a statement.

**Fix.** When no thread is left for another user, one that has computed for a fifth of a second leaves the pool, as workers do, and its turn counts only against its own user (`session/src/turns.rs`). Eight may be outside for each of `--threads`. When a line for tickets has not moved for ten seconds, a user who holds none gets one beyond the limit, until eight users hold some (`catalog-voter/src/queue.rs`).

**Test.** `two_users_who_compute_leave_a_thread_for_a_third` and `two_users_who_have_every_heavy_ticket_leave_one_for_a_third` in `tests/hostile/fairness.rs`, and `users_who_keep_every_ticket_..` in `queue.rs`.

**Cost.** Where many users' statements each last over ten seconds, up to seven more run at once than there are tickets, and each gets less memory. A thread outside the pool sleeps for a tenth of its time.

**A second cause.** With only that, the test once left the admin without an answer. By reading: tokio lets no other thread take the task that a thread has last woken, or one that has yielded there. So a session could wait behind another's endless computation while threads were idle. Every long turn now frees such tasks once.

**What is left.** Eight users together still take all tickets, and ten all threads but the admins'. Without a bound, the number of users would decide how many statements share a node's memory.
