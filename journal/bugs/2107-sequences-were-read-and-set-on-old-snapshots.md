# Sequences were read and set on old snapshots

**Found by** an independent check of the promises.

**How it showed.** `SELECT last_value` missed the transaction's own draws. A `setval` succeeded without effect after another's `RESTART`. A dump's `setval` between two steps of a sequence was refused.

**Cause.** Counts rise outside transactions, but were read from the snapshot. The catalog passes over a count for a counter that is gone. A count can only stand for `first + n * increment`.

**Fix.** A statement that reads a count takes a new snapshot for it. `setval` makes sure that its counter is still there. Between two steps it restarts the sequence, within its transaction.

**Test.** `a_transaction_sees_how_far_a_sequence_has_counted_and_loses_no_setval` in [dependencies.rs](../../tests/dependencies.rs).

**Wrong guesses.** A restart in a commit of its own would survive a rollback, as in PostgreSQL. But the caller's snapshot would keep the old counter, so its next `nextval` would fail, and so would a dump in one transaction.
At first such a restart also undid the `setval` of a later row, which an independent test of the fix found.
Another found that backups got the newest count too, which a `setval` may have put behind their rows. Definitions keep the snapshot's.
