# A canceled statement waited for a thread

**How it showed.** A statement went on after `CANCEL QUERY`, a cancel request or its timeout, for as long as other sessions of its user computed.

**Cause.** A session was polled only in one of its user's turns, and only a poll notices a cancel.

**Fix.** A session without a turn gets *brief* ones, on one more thread that users share in order (`session/src/turns.rs`). In those it reads a message, and polls what guards its statement, but not the
statement's work. So it can end the statement, undo its transaction and tell the client. Long texts are parsed, and statements run and answered, only in full turns.
A waiter that leaves without a turn now also gives its user's tickets back. Before, they stayed with others until one of that user's sessions was next polled.

**Tests.** `a_canceled_statement_ends_while_another_session_of_its_user_computes` and `a_statement_that_gets_no_thread_..` in `tests/hostile/fairness.rs`.

**Cost.** One more thread on each node. A `COMMIT` may run in a brief turn, and delay the end of others' canceled statements while it computes. No time was measured.
